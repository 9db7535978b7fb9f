"""Devnets that the tests of one file share. TOVANA_EXECUTABLE overrides the debug build."""

import json
import os
import subprocess
import time
import tomllib
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

pytest_plugins = ["sdk_user"]

TARGET_DIRECTORY = Path(__file__).parents[1] / "target"
EXECUTABLE = os.environ.get("TOVANA_EXECUTABLE", str(TARGET_DIRECTORY / "debug/tovana"))
RELEASED_DIRECTORY = Path(
    os.environ.get("TOVANA_RELEASED_DIRECTORY", TARGET_DIRECTORY / "released")
)
# The earlier releases that have a Python SDK.
RELEASED_COMMITS = ["2ed60bf", "c4f46e39"]
TIMEOUT_SECONDS = 300
# Odd and above 2^53, so that a reader that uses floating point shows another number.
STARTING_BALANCE = 9_007_199_254_740_993
BLOCK_INTERVAL_MS = 300
DEVNET_OPTIONS = (
    f"--accounts 1 --starting-balance {STARTING_BALANCE} --block-interval {BLOCK_INTERVAL_MS}ms"
)


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "released: needs the SDKs of the earlier releases")


def pytest_runtest_setup(item: pytest.Item) -> None:
    is_built = all((RELEASED_DIRECTORY / commit / "python").exists() for commit in RELEASED_COMMITS)
    if item.get_closest_marker("released") and not is_built:
        pytest.skip("needs `.ci/upgrade --build-only`")


@dataclass
class Devnet:
    directory: Path
    network: dict[str, Any]
    process_id: int

    def list_nodes(self, role: str) -> list[dict[str, str]]:
        return [node for node in self.network["nodes"] if node["role"] == role]

    def get_transfer_fee(self) -> int:
        return int(self.network["genesis"]["era_2"]["fees"]["transfer_fee"])

    def mine_blocks(self, block_count: int) -> None:
        url, headers = (
            f"{self.network['base_admin_url']}/mine",
            {"Content-Type": "application/json"},
        )
        request = urllib.request.Request(url, str(block_count).encode(), headers)
        urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS).close()

    def build_wallet_command(self, *arguments: str) -> list[str]:
        options = ["--wallet", str(self.directory / "wallet"), "--json"]
        return [EXECUTABLE, "wallet", *options, *arguments]

    def run_wallet(self, *arguments: str) -> Any:
        """Runs `tovana wallet` as devnet account 0, and returns its result."""
        command = self.build_wallet_command(*arguments)
        return json.loads(
            subprocess.check_output(command, stdin=subprocess.DEVNULL, timeout=TIMEOUT_SECONDS)
        )


@contextmanager
def start_devnet(directory: Path, options: str) -> Iterator[Devnet]:
    network_path = directory / "network.toml"
    with subprocess.Popen(
        [EXECUTABLE, "devnet", "--data-dir", directory, *options.split()]
    ) as process:
        try:
            deadline = time.monotonic() + TIMEOUT_SECONDS
            while not network_path.exists():
                assert process.poll() is None and time.monotonic() < deadline, (
                    "the devnet did not start"
                )
                time.sleep(0.1)
            devnet = Devnet(directory, tomllib.loads(network_path.read_text()), process.pid)
            devnet.run_wallet(
                "new", "--no-passphrase", "--devnet-account=0", f"--network={network_path}"
            )
            yield devnet
        finally:
            process.terminate()


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with start_devnet(tmp_path_factory.mktemp("devnet"), DEVNET_OPTIONS) as devnet:
        yield devnet


@pytest.fixture(scope="module")
def era_1_devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with start_devnet(tmp_path_factory.mktemp("era-1"), f"{DEVNET_OPTIONS} --era-1") as devnet:
        yield devnet


@pytest.fixture
def network_id(devnet: Devnet) -> bytes:
    return bytes.fromhex(devnet.run_wallet("address")["network_id"])


@pytest.fixture(scope="module")
def activity(devnet: Devnet) -> dict[str, Any]:
    """A finished payment and withdrawal of account 0."""
    recipient = devnet.list_nodes("operator")[0]["address"]
    payment = devnet.run_wallet("send", recipient, "1234")
    withdrawal = devnet.run_wallet("withdraw", "56780")
    withdrawal["id"] = devnet.run_wallet("history", "--limit=1")["entries"][0]["id"]
    return {
        "address": devnet.run_wallet("address")["address"],
        "payment": payment,
        "withdrawal": withdrawal,
    }
