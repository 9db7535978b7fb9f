"""A challenger or a new member makes a key file, and learns what to fund."""

import json
import subprocess
import urllib.request
from pathlib import Path

from conftest import EXECUTABLE, Devnet


def test_new_key_can_be_funded_at_its_base_address(devnet: Devnet, tmp_path: Path) -> None:
    created, shown = (
        json.loads(subprocess.check_output([EXECUTABLE, "key", "--json", verb, tmp_path / "key"]))
        for verb in ["new", "show"]
    )
    assert created == shown
    devnet.run_wallet("faucet", "777", f"--to={shown['base_address']}")
    url = f"{devnet.network['base_url']}/address/{shown['base_address']}/utxo"
    with urllib.request.urlopen(url) as response:
        assert [coin["value"] for coin in json.load(response)] == [777]


def test_member_cannot_publish_a_url_of_another_protocol(tmp_path: Path) -> None:
    options = ["--watcher", "--key-file=key", "--output=out", "--api-url=ftp://node.example"]
    command = [EXECUTABLE, "genesis", "new-member", *options]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert "expected HOST:PORT" in result.stderr and not any(tmp_path.iterdir())
