"""Released SDKs, and their state directories, on a network that moves to the newest era."""

import json
import os
import signal
import subprocess
import sys
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
import tovana
from conftest import (
    DEVNET_OPTIONS,
    EXECUTABLE,
    RELEASED_DIRECTORY,
    TIMEOUT_SECONDS,
    Devnet,
    start_devnet,
)
from tovana import Client, Row, Wallet

NEWEST_ERA = 3
BALANCE = 10_000_000
DEPOSIT_AMOUNT = 1_000_000

# Runs before each program. It dies once it has stored an operation, or at a progress event.
PROLOGUE = """
import json, os, signal, sys, tovana, tovana._store
network_file, state_directory, kill_point = sys.argv[1:]

def on_progress(progress):
    if progress["event"] == kill_point:
        os.kill(os.getpid(), signal.SIGKILL)

def save_state(store, operation, state, save=tovana._store.Store.save_state, **keywords):
    if operation.state:
        on_progress({"event": "before_second_save"})
    save(store, operation, state, **keywords)
    on_progress({"event": "stored"})

tovana._store.Store.save_state = save_state
client = tovana.Client(network_file)
wallet = tovana.Wallet(client, input(), state_directory)
"""

PAY_WATCH_AND_WITHDRAW = """
transfer = wallet.send_payment(recipient, 70, idempotency_key="pay", reference="invoice")
assert wallet.send_payment(recipient, 70, idempotency_key="pay", reference="invoice") == transfer
payment = client.stream_payments(recipient).receive_payment(300)
[payout] = wallet.make_withdrawal(wallet.base_address, 9000, idempotency_key="withdraw")
print(json.dumps([payment.amount, payment.reference, bool(payout.txid), wallet.get_base_balance()]))
"""

pytestmark = pytest.mark.released


@dataclass
class Account:
    network_file: Path
    state_directory: Path
    mnemonic: str
    address: str
    base_address: str

    def run_released(self, commit: str, source: str, kill_point: str = "") -> Any:
        """Returns the JSON that `source` prints, unless it has a `kill_point`."""
        arguments = [self.network_file, self.state_directory, kill_point]
        result = subprocess.run(
            [sys.executable, "-c", PROLOGUE + source, *map(str, arguments)],
            env=os.environ | {"PYTHONPATH": str(RELEASED_DIRECTORY / commit / "python")},
            input=self.mnemonic,
            stdout=subprocess.PIPE,
            text=True,
            timeout=TIMEOUT_SECONDS,
            check=False,
        )
        assert result.returncode == (-signal.SIGKILL if kill_point else 0), source
        return json.loads(result.stdout or "null")


def create_account(devnet: Devnet, directory: Path, balance: int = 0) -> Account:
    """Only released SDKs have written to its state directory."""
    network_file, mnemonic = devnet.directory / "network.toml", tovana.generate_mnemonic()
    wallet = Wallet(Client(network_file), mnemonic, directory / "unused")
    if balance:
        devnet.run_wallet("send", wallet.address, str(balance))
    return Account(network_file, directory / "state", mnemonic, wallet.address, wallet.base_address)


def upgrade_network(devnet: Devnet) -> None:
    paths = devnet.directory.glob("*/node.toml")
    addresses = [tomllib.loads(path.read_text())["admin_listen"] for path in paths]
    processes = [subprocess.Popen([EXECUTABLE, "upgrade", f"--admin={it}"]) for it in addresses]
    try:
        assert not any(process.wait(2 * TIMEOUT_SECONDS) for process in processes)
    finally:
        for process in processes:
            process.kill()


def check_last_released_sdk(devnet: Devnet, directory: Path) -> None:
    account = create_account(devnet, directory / "payer", BALANCE)
    recipient = create_account(devnet, directory / "recipient").address
    source = f"recipient = {recipient!r}{PAY_WATCH_AND_WITHDRAW}"
    assert account.run_released("c4f46e39", source) == [70, "invoice", True, 9000]


def test_released_sdk_pays_watches_and_withdraws_on_a_new_network(
    devnet: Devnet, tmp_path: Path
) -> None:
    assert Client(devnet.directory / "network.toml").era == NEWEST_ERA
    check_last_released_sdk(devnet, tmp_path)


# The SDK of fd3505e has no state directory.
@pytest.mark.parametrize(("commit", "era"), [("2ed60bf", 1), ("c4f46e39", 2)])
def test_unfinished_work_of_a_released_sdk_is_paid_once_in_the_newest_era(
    tmp_path: Path, commit: str, era: int
) -> None:
    with start_devnet(tmp_path / "devnet", f"{DEVNET_OPTIONS} --era-{era}") as devnet:
        account = create_account(devnet, tmp_path / "account", BALANCE)
        payee = create_account(devnet, tmp_path / "payee")
        devnet.run_wallet("faucet", str(3 * DEPOSIT_AMOUNT), f"--to={account.base_address}")
        rows = [Row(payee.base_address, 7_000), Row(payee.base_address, 5_000)]
        rows_text = f"[tovana.Row({payee.base_address!r}, amount) for amount in (7000, 5000)]"
        # From era 2 on, a released SDK stores no transfer, and so has no kill point in one.
        transfer_kill_point = "before_second_save" if era == 1 else ""
        deposit = f"make_deposit({DEPOSIT_AMOUNT}, idempotency_key='a', on_progress=on_progress)"
        for call, kill_point in [
            (deposit, "broadcast"),
            (f"send_payment({payee.address!r}, 3, idempotency_key='b')", transfer_kill_point),
            (f"withdraw_batch({rows_text}, idempotency_key='c')", "stored"),
        ]:
            account.run_released(commit, f"wallet.{call}", kill_point)
        upgrade_network(devnet)

        client = Client(account.network_file)
        wallet = Wallet(client, account.mnemonic, account.state_directory)
        assert client.era == NEWEST_ERA
        assert wallet.list_unfinished_keys() == list("abc" if era == 1 else "ac")
        assert [wallet.resume_operation(key) for key in "ac"] == [
            wallet.make_deposit(DEPOSIT_AMOUNT, idempotency_key="a"),
            wallet.withdraw_batch(rows, idempotency_key="c"),
        ]
        wallet.send_payment(payee.address, 3, idempotency_key="b")
        assert not wallet.list_unfinished_keys()
        # A statement covers the receipts that its client has verified.
        wallet.send_payment(payee.address, 100, idempotency_key="d")
        entries = list(client.read_statement(wallet.address))
        assert sum(entry.debit for entry in entries) == 12_103
        assert sum(entry.credit for entry in entries) == BALANCE + DEPOSIT_AMOUNT
        if commit == "c4f46e39":
            check_last_released_sdk(devnet, tmp_path)
