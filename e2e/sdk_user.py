"""A funded account for the tests of the package `tovana`, with every connection over TLS."""

import json
import os
import signal
import subprocess
import sys
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest
import tovana
import tovana_client
from conftest import BLOCK_INTERVAL_MS, TIMEOUT_SECONDS, Devnet
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from tovana import Client, Wallet

BALANCE = 10_000_000
AMOUNT = 1_000_000

# Kills itself at the progress event `kill_point`. The engine continues until the callback runs.
CRASHING_PROGRAM = """
import os, signal, sys, threading, tovana
network_file, state_directory, kill_point = sys.argv[1:]

def on_progress(progress):
    if progress["event"] == kill_point:
        os.kill(os.getpid(), signal.SIGKILL)

client, mnemonic = tovana.Client(network_file), input()
"""


@dataclass
class User:
    devnet: Devnet
    directory: Path
    network_file: Path
    mnemonic: str

    def open_wallet(self, state_name: str = "state", client: Client | None = None) -> Wallet:
        client = client or Client(self.network_file)
        directory = self.directory / state_name
        return Wallet(client, self.mnemonic, directory, allow_local_keys=client.era == 1)

    def run_program(
        self, source: str, state_name: str, kill_point: str, package_directory: Path | None = None
    ) -> None:
        """Runs `source` after CRASHING_PROGRAM. It must be killed unless `kill_point` is empty."""
        arguments = [str(self.network_file), str(self.directory / state_name), kill_point]
        command = [sys.executable, "-c", CRASHING_PROGRAM + source, *arguments]
        environment = (
            os.environ | {"PYTHONPATH": str(package_directory)} if package_directory else None
        )
        result = subprocess.run(
            command,
            env=environment,
            input=self.mnemonic,
            text=True,
            timeout=TIMEOUT_SECONDS,
            check=False,
        )
        assert result.returncode == (-signal.SIGKILL if kill_point else 0)

    def run_until_killed(self, source: str, kill_point: str) -> None:
        setup = "wallet = tovana.Wallet(client, mnemonic, state_directory, allow_local_keys=True)\n"
        self.run_program(setup + source, "state", kill_point)

    def list_entries(self) -> list[tovana.StatementEntry]:
        """Pays 1 first, because a statement covers the receipts that its client has verified."""
        client = Client(self.network_file)
        wallet, recipient = self.open_wallet(client=client), generate_address()
        wallet.send_payment(recipient, 1, idempotency_key=recipient)
        entries = client.read_statement(wallet.address)
        return [entry for entry in entries if entry.counterparty != recipient]

    def generate_payee(self) -> str:
        client = Client(self.network_file)
        return Wallet(client, tovana.generate_mnemonic(), self.directory / "payee").base_address

    def request_coins(self, amount: int, coin_count: int = 1) -> None:
        """The coins have one confirmation."""
        address = self.open_wallet("faucet").base_address
        for _ in range(coin_count):
            self.devnet.run_wallet("faucet", str(amount), f"--to={address}")
        self.devnet.mine_blocks(1)


@contextmanager
def pause_mining(devnet: Devnet) -> Iterator[None]:
    def set_interval(interval_ms: int | None) -> None:
        url = f"{devnet.network['base_admin_url']}/schedule"
        body = json.dumps({"interval_ms": interval_ms}).encode()
        request = urllib.request.Request(url, body, {"Content-Type": "application/json"})
        urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS).close()

    set_interval(None)
    try:
        yield
    finally:
        set_interval(BLOCK_INTERVAL_MS)


def generate_address() -> str:
    return tovana_client.get_address(Ed25519PrivateKey.generate())


def create_user(devnet: Devnet, directory: Path) -> User:
    """Returns a new account that holds BALANCE."""
    network_file = directory / "network.toml"
    network_text = (devnet.directory / "network.toml").read_text()
    network_file.write_text(network_text.replace("http://", "https://"))
    user = User(devnet, directory, network_file, tovana.generate_mnemonic())
    devnet.run_wallet("send", user.open_wallet("funding").address, str(BALANCE))
    return user


@pytest.fixture(params=["era_1_devnet", "devnet"])
def user(request: pytest.FixtureRequest, tmp_path: Path) -> User:
    return create_user(request.getfixturevalue(request.param), tmp_path)


@pytest.fixture
def era_1_user(era_1_devnet: Devnet, tmp_path: Path) -> User:
    return create_user(era_1_devnet, tmp_path)


@pytest.fixture
def era_2_user(devnet: Devnet, tmp_path: Path) -> User:
    return create_user(devnet, tmp_path)
