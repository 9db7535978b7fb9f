"""The examples of the Rust client, run as their comments say."""

import subprocess
from pathlib import Path
from typing import Any

from conftest import TARGET_DIRECTORY, TIMEOUT_SECONDS, Devnet


def build_command(devnet: Devnet, name: str) -> list[Path]:
    return [TARGET_DIRECTORY / "debug/examples" / name, devnet.directory / "network.toml"]


def run_example(devnet: Devnet, name: str, *arguments: Path) -> str:
    command = [*build_command(devnet, name), *arguments]
    return subprocess.check_output(command, text=True, timeout=TIMEOUT_SECONDS)


def test_transfer(devnet: Devnet) -> None:
    assert "is final" in run_example(devnet, "transfer")


def test_withdraw(devnet: Devnet, tmp_path: Path) -> None:
    output = run_example(devnet, "withdraw", tmp_path)
    assert output.count("is paid; repeat: false") == 2 and "Credited" in output
    assert run_example(devnet, "withdraw", tmp_path).count("is paid; repeat: true") == 2


def test_accept_payments(devnet: Devnet, activity: Any) -> None:
    command = [*build_command(devnet, "accept_payments"), activity["payment"]["recipient"]]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            assert f"1234 from {activity['address']}" in process.stdout.readline()
        finally:
            process.terminate()
