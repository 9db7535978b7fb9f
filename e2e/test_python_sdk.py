"""The package `tovana` on a devnet of each era, with every connection over TLS."""

import csv
import hashlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pytest
import tovana
import tovana_client
from conftest import TARGET_DIRECTORY, TIMEOUT_SECONDS, Devnet
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from test_python_client import build_client
from tovana import Client, Row, Wallet

BALANCE = 10_000_000
AMOUNT = 1_000_000
RELEASED_SDK_DIRECTORY = TARGET_DIRECTORY / "released/2ed60bf/python"

# Kills itself once it has stored an operation, or at the progress event `kill_point`.
CRASHING_PROGRAM = """
import os, signal, sys, tovana, tovana._store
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
wallet = tovana.Wallet(tovana.Client(network_file), input(), state_directory)
"""


@dataclass
class User:
    devnet: Devnet
    directory: Path
    network_file: Path
    mnemonic: str

    def open_wallet(self, state_name: str = "state") -> Wallet:
        return Wallet(Client(self.network_file), self.mnemonic, self.directory / state_name)

    def run_until_killed(
        self, call: str, kill_point: str, package_directory: Path | None = None
    ) -> None:
        arguments = [str(self.network_file), str(self.directory / "state"), kill_point]
        command = [sys.executable, "-c", CRASHING_PROGRAM + call, *arguments]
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
        assert result.returncode == -signal.SIGKILL

    def list_entries(self) -> list[tovana.StatementEntry]:
        """Pays 1 first, because a statement covers the receipts that its client has verified."""
        client = Client(self.network_file)
        wallet = Wallet(client, self.mnemonic, self.directory / "state")
        recipient = generate_address()
        wallet.send_payment(recipient, 1, idempotency_key=recipient)
        entries = client.read_statement(wallet.address)
        return [entry for entry in entries if entry.counterparty != recipient]


def generate_address() -> str:
    return tovana_client.get_address(Ed25519PrivateKey.generate())


def create_user(devnet: Devnet, directory: Path) -> User:
    """Returns a new account that holds BALANCE."""
    network_file = directory / "network.toml"
    network_text = (devnet.directory / "network.toml").read_text()
    network_file.write_text(network_text.replace("http://", "https://"))
    user = User(devnet, directory, network_file, tovana.generate_mnemonic())
    devnet.run_wallet("send", user.open_wallet().address, str(BALANCE))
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


def test_mnemonic_gives_the_documented_keys_of_the_wallet(devnet: Devnet, tmp_path: Path) -> None:
    client = Client(devnet.directory / "network.toml")
    wallet = Wallet(client, devnet.run_wallet("backup")["mnemonic"], tmp_path)
    assert devnet.run_wallet("address") == {
        "address": wallet.address,
        "base_address": wallet.base_address,
        "network_id": client.network_id,
    }
    preimage = b"\x0d" + bytes(32) + (8).to_bytes(4, "little") + b"identity" + bytes(4)
    key = Ed25519PrivateKey.from_private_bytes(hashlib.sha256(preimage).digest())
    zero_seed_mnemonic = "abandon " * 23 + "art"
    assert Wallet(client, zero_seed_mnemonic, tmp_path).address == tovana_client.get_address(key)


def test_batch_is_paid_once_and_appears_in_the_stream_and_the_statement(user: User) -> None:
    client, recipient = Client(user.network_file), generate_address()
    wallet = Wallet(client, user.mnemonic, user.directory / "state")
    rows = [Row(recipient, amount) for amount in (5, 5, 7)]
    fee = client.quote_transfer_fee(row.payee for row in rows)
    transfers = wallet.send_batch(rows, idempotency_key="batch")
    assert user.open_wallet().send_batch(rows, idempotency_key="batch") == transfers
    with pytest.raises(tovana.IdempotencyKeyReusedError):
        wallet.send_payment(recipient, 6, idempotency_key="batch")

    stream = client.stream_payments(recipient)
    payments = [next(stream) for _ in rows]
    assert [it.operation_id for it in payments] == [it.operation_id for it in transfers]
    assert stream.receive_payment(0.1) is None
    assert next(client.stream_payments(recipient, after=payments[1].position)) == payments[2]
    document = client.get_receipt(transfers[0].operation_id)
    assert document is not None
    build_client(user.devnet, bytes.fromhex(client.network_id)).verify_receipt(document["receipt"])
    (user.directory / "receipt.json").write_text(json.dumps(document))
    assert user.devnet.run_wallet("verify", str(user.directory / "receipt.json"))["is_valid"]

    entries = list(client.read_statement(wallet.address))
    assert entries[-1].balance == BALANCE - 17 - fee
    statement = client.read_statement(wallet.address, cursor=entries[1].cursor)
    assert statement.opening_balance == BALANCE
    assert not list(client.read_statement(recipient, end=datetime(2000, 1, 1, tzinfo=UTC)))
    client.export_statement(user.directory / "statement.csv", recipient)
    with (user.directory / "statement.csv").open(encoding="utf-8-sig") as file:
        assert [row["balance"] for row in csv.DictReader(file)] == ["5", "10", "17"]
    followed = client.follow_statement(wallet.address, cursor=entries[-1].cursor + 1)
    later = wallet.send_payment(recipient, 5, idempotency_key="later")
    assert next(followed).operation_id == next(stream).operation_id == later.operation_id


def test_concurrent_wallets_pay_once_for_each_key(user: User) -> None:
    recipient = generate_address()

    def send_payment(key: str) -> tovana.Transfer:
        return user.open_wallet().send_payment(recipient, 9, idempotency_key=key)

    with ThreadPoolExecutor(6) as executor:
        assert len(set(executor.map(send_payment, "aabbcc"))) == 3
    assert [entry.debit for entry in user.list_entries()] == [0, 9, 9, 9]


def test_ledger_keeps_references_and_keys_without_the_state_directory(era_2_user: User) -> None:
    user, recipient = era_2_user, generate_address()
    first, second, third = (user.open_wallet(name) for name in ("first", "second", "third"))
    label: dict[str, Any] = {"idempotency_key": "payment", "reference": "año 7"}
    assert first.send_payment(recipient, 8, **label) == second.send_payment(recipient, 8, **label)

    def make_withdrawal(wallet: Wallet) -> tovana.Payout:
        [payout] = wallet.make_withdrawal(wallet.base_address, AMOUNT, **label)
        return payout

    label["idempotency_key"] = "withdrawal"
    with ThreadPoolExecutor(2) as executor:
        [payout] = set(executor.map(make_withdrawal, [first, second]))
    assert make_withdrawal(third) == payout
    debits = [(it.debit, it.reference) for it in user.list_entries() if it.debit]
    assert debits == [(8, "año 7"), (AMOUNT, "año 7")]
    assert first.get_base_balance() == AMOUNT


@pytest.mark.parametrize("kill_point", ["stored", "before_second_save"])
def test_killed_transfer_of_era_1_is_paid_once(era_1_user: User, kill_point: str) -> None:
    user, recipient = era_1_user, generate_address()
    user.run_until_killed(f"wallet.send_payment({recipient!r}, 4, idempotency_key='a')", kill_point)
    wallet = user.open_wallet()
    with pytest.raises(tovana.UnfinishedError, match="'a' is unfinished"):
        wallet.send_payment(recipient, 4, idempotency_key="b")
    wallet.resume_operation("a")
    wallet.send_payment(recipient, 4, idempotency_key="b")
    assert [entry.debit for entry in user.list_entries()] == [0, 4, 4]


def test_backup_of_era_1_repeats_no_row_that_has_a_later_nonce(era_1_user: User) -> None:
    user, recipient = era_1_user, generate_address()
    rows = f"[tovana.Row({recipient!r}, amount) for amount in (4, 5)]"
    user.run_until_killed(f"wallet.send_batch({rows}, idempotency_key='a')", "stored")
    shutil.copytree(user.directory / "state", user.directory / "backup")
    client = Client(user.network_file)
    wallet, backup = (
        Wallet(client, user.mnemonic, user.directory / it) for it in ("state", "backup")
    )
    wallet.send_payment(recipient, 6, idempotency_key="b")
    wallet.resume_operation("a")
    for _ in range(2):
        with pytest.raises(tovana.TovanaError, match=r"indexes \[0\]") as error:
            backup.resume_operation("a")
        assert error.value.code == "possible_repeat" and not backup.list_unfinished_keys()
    assert [entry.debit for entry in user.list_entries()] == [0, 6, 5, 4]


def test_killed_deposits_are_credited_once(user: User) -> None:
    wallet, keys = user.open_wallet(), ["a", "b"]
    # The coins would cover a third deposit.
    for _ in range(3):
        user.devnet.run_wallet("faucet", str(2 * AMOUNT), f"--to={wallet.base_address}")
    user.devnet.mine_blocks(1)
    for key, kill_point in [("a", "stored"), ("b", "broadcast"), ("a", "before_second_save")]:
        call = f"wallet.make_deposit({AMOUNT}, idempotency_key={key!r}, on_progress=on_progress)"
        user.run_until_killed(call, kill_point)
    assert wallet.list_unfinished_keys() == keys
    resumed = [wallet.resume_operation(key) for key in keys]
    deposits = [wallet.make_deposit(AMOUNT, idempotency_key=key) for key in keys]
    assert resumed == deposits and not wallet.list_unfinished_keys()
    credits = [(entry.txid, entry.credit) for entry in user.list_entries()[1:]]
    assert sorted(credits) == sorted((deposit.txid, AMOUNT) for deposit in deposits)


def test_killed_withdrawals_are_paid_once(user: User) -> None:
    wallet, keys = user.open_wallet(), ["a", "b"]
    for key, kill_point in [("a", "submitted"), ("b", "stored"), ("b", "before_second_save")]:
        call = (
            f"wallet.withdraw_batch([tovana.Row(wallet.base_address, {AMOUNT})] * 2, "
            f"idempotency_key={key!r}, on_progress=on_progress)"
        )
        user.run_until_killed(call, kill_point)
    assert wallet.list_unfinished_keys() == keys
    for key in keys:
        payouts = wallet.withdraw_batch([Row(wallet.base_address, AMOUNT)] * 2, idempotency_key=key)
        assert len(payouts) == 2 and all(payout.txid for payout in payouts)
        assert wallet.resume_operation(key) == payouts
    assert not wallet.list_unfinished_keys()
    assert sum(it.debit for it in user.list_entries()) == wallet.get_base_balance() == 4 * AMOUNT


@pytest.mark.skipif(not RELEASED_SDK_DIRECTORY.exists(), reason="needs `.ci/upgrade --build-only`")
def test_unfinished_work_of_the_released_sdk_is_paid_once(era_1_user: User) -> None:
    user, recipient = era_1_user, generate_address()
    base_address, payee = user.open_wallet().base_address, generate_payee(user)
    shutil.rmtree(user.directory / "state")
    user.devnet.run_wallet("faucet", str(3 * AMOUNT), f"--to={base_address}")
    rows = [Row(payee, 7_000), Row(payee, 5_000)]
    rows_text = f"[tovana.Row({payee!r}, amount) for amount in (7000, 5000)]"
    for call, kill_point in [
        (f"make_deposit({AMOUNT}, idempotency_key='a', on_progress=on_progress)", "broadcast"),
        (f"send_payment({recipient!r}, 3, idempotency_key='b')", "before_second_save"),
        (f"withdraw_batch({rows_text}, idempotency_key='c')", "stored"),
    ]:
        user.run_until_killed(f"wallet.{call}", kill_point, RELEASED_SDK_DIRECTORY)
    wallet = user.open_wallet()
    assert wallet.list_unfinished_keys() == ["a", "b", "c"]
    assert [wallet.resume_operation(key) for key in "abc"] == [
        wallet.make_deposit(AMOUNT, idempotency_key="a"),
        [wallet.send_payment(recipient, 3, idempotency_key="b")],
        wallet.withdraw_batch(rows, idempotency_key="c"),
    ]
    entries = user.list_entries()
    assert sum(entry.debit for entry in entries) == 12_003
    assert sum(entry.credit for entry in entries) == BALANCE + AMOUNT


def test_repeated_batch_may_change_its_order_and_no_destination(era_2_user: User) -> None:
    wallet, other = era_2_user.open_wallet(), era_2_user.open_wallet("other")
    rows = [Row(wallet.base_address, AMOUNT), Row(wallet.base_address, AMOUNT + 1)]
    payouts = wallet.withdraw_batch(rows, idempotency_key="a")
    assert wallet.withdraw_batch(rows[::-1], idempotency_key="a") == payouts[::-1]
    client, directory = Client(era_2_user.network_file), era_2_user.directory / "payee"
    payee = Wallet(client, tovana.generate_mnemonic(), directory)
    with pytest.raises(tovana.IdempotencyKeyReusedError):
        other.withdraw_batch([Row(payee.base_address, AMOUNT)], idempotency_key="a")


def test_key_that_is_used_during_the_wait_for_a_connector_is_no_refusal(
    era_2_user: User, monkeypatch: pytest.MonkeyPatch
) -> None:
    first, second = era_2_user.open_wallet("first"), era_2_user.open_wallet("second")
    amount, lock_nonces = BALANCE * 2 // 3, second._lock_nonces
    payouts: list[tovana.Payout] = []

    def withdraw_before_lock() -> object:
        payouts.extend(first.make_withdrawal(first.base_address, amount, idempotency_key="a"))
        return lock_nonces()

    monkeypatch.setattr(second, "_lock_nonces", withdraw_before_lock)
    assert second.make_withdrawal(first.base_address, amount, idempotency_key="a") == payouts


def test_stored_batch_and_single_withdrawal_with_one_key_pay_once(era_2_user: User) -> None:
    row = f"tovana.Row(wallet.base_address, {AMOUNT})"
    era_2_user.run_until_killed(f"wallet.withdraw_batch([{row}], idempotency_key='a')", "stored")
    wallet, other = era_2_user.open_wallet(), era_2_user.open_wallet("other")
    other.make_withdrawal(wallet.base_address, AMOUNT, idempotency_key="a")
    wallet.resume_operation("a")
    assert wallet.get_base_balance() == AMOUNT


def test_stored_row_that_another_host_has_corrected_is_dropped(era_2_user: User) -> None:
    wallet = era_2_user.open_wallet()
    paid, corrected = Row(wallet.base_address, AMOUNT), Row(generate_payee(era_2_user), 7_000)
    # Both later versions of the batch then name the same owner of its key.
    era_2_user.open_wallet("first").withdraw_batch([paid], idempotency_key="a")
    rows = f"[tovana.Row(wallet.base_address, amount) for amount in ({AMOUNT}, 7000)]"
    era_2_user.run_until_killed(f"wallet.withdraw_batch({rows}, idempotency_key='a')", "stored")
    era_2_user.open_wallet("second").withdraw_batch([paid, corrected], idempotency_key="a")
    with pytest.raises(tovana.WithdrawalError) as raised:
        wallet.resume_operation("a")
    [(row, error)] = raised.value.failures
    assert row.amount == 7_000 and isinstance(error, tovana.IdempotencyKeyReusedError)
    assert wallet.get_base_balance() == AMOUNT


def test_row_with_another_slot_on_another_host_is_paid_once(era_2_user: User) -> None:
    wallet = era_2_user.open_wallet()
    rows = [Row(wallet.base_address, amount) for amount in (10_000, AMOUNT)]
    era_2_user.open_wallet("first").withdraw_batch(rows[:1], idempotency_key="a")
    extended = f"[tovana.Row(wallet.base_address, it) for it in (10000, {AMOUNT}, 7000)]"
    era_2_user.run_until_killed(f"wallet.withdraw_batch({extended}, idempotency_key='a')", "stored")
    era_2_user.open_wallet("second").withdraw_batch(rows, idempotency_key="a")
    with suppress(tovana.WithdrawalError):
        wallet.resume_operation("a")
    assert wallet.get_base_balance() // AMOUNT == 1


def test_batch_that_lost_its_lock_pays_its_other_rows_when_repeated(era_2_user: User) -> None:
    wallet = era_2_user.open_wallet()
    rows = [Row(wallet.base_address, amount) for amount in (7_000, AMOUNT)]
    stored = f"[tovana.Row(wallet.base_address, it) for it in (7000, {AMOUNT})]"
    era_2_user.run_until_killed(f"wallet.withdraw_batch({stored}, idempotency_key='a')", "stored")
    era_2_user.open_wallet("other").withdraw_batch(rows[:1], idempotency_key="a")
    assert len(wallet.withdraw_batch(rows, idempotency_key="a")) == 2
    assert wallet.get_base_balance() == AMOUNT + 7_000


def test_stored_row_that_equals_a_paid_row_is_paid_once(era_2_user: User) -> None:
    wallet = era_2_user.open_wallet()
    row = Row(wallet.base_address, AMOUNT)
    era_2_user.open_wallet("first").withdraw_batch([row], idempotency_key="a")
    stored = f"[tovana.Row(wallet.base_address, it) for it in ({AMOUNT}, 7000, {AMOUNT})]"
    era_2_user.run_until_killed(f"wallet.withdraw_batch({stored}, idempotency_key='a')", "stored")
    # An attempt that leaves the other parts unresolved stores the first one as paid.
    [operation] = wallet._store.list_unfinished()
    parts = json.loads(operation.state)
    parts[0]["state"] = {"paid": None}
    wallet._store.save_state(operation, json.dumps(parts))
    era_2_user.open_wallet("second").withdraw_batch([row, row], idempotency_key="a")
    with suppress(tovana.WithdrawalError):
        wallet.resume_operation("a")
    assert wallet.get_base_balance() == 2 * AMOUNT + 7_000


def test_progress_callback_can_call_the_wallet(era_2_user: User) -> None:
    wallet = era_2_user.open_wallet()
    # So many rows take every permit for the base ledger's requests.
    rows = [Row(wallet.base_address, 2_000 + index) for index in range(600)]
    readers: list[threading.Thread] = []

    def read_balance(progress: dict[str, Any]) -> None:
        if progress["event"] != "submitted" and progress["nonce"] % 20 == 0:
            readers.append(threading.Thread(target=wallet.get_base_balance, daemon=True))
            readers[-1].start()
            readers[-1].join(60)
            assert not readers[-1].is_alive()

    assert len(wallet.withdraw_batch(rows, idempotency_key="a", on_progress=read_balance)) == 600
    assert readers


def test_key_that_looks_like_another_is_refused(era_2_user: User) -> None:
    wallet, recipient = era_2_user.open_wallet(), generate_address()
    wallet.send_payment(recipient, 500, idempotency_key="M\u00e4rz")
    for key in ["Ma\u0308rz", "M\u00e4rz\r", "M\u00e4rz "]:
        with pytest.raises(tovana.InvalidArgumentError, match="looks like"):
            wallet.send_payment(recipient, 500, idempotency_key=key)
        with pytest.raises(tovana.InvalidArgumentError, match="looks like"):
            wallet.make_withdrawal(wallet.base_address, 5000, idempotency_key=key)
    assert sum(entry.debit for entry in era_2_user.list_entries()) == 500


def test_deposit_cannot_use_the_key_of_a_transfer(era_2_user: User) -> None:
    wallet = era_2_user.open_wallet()
    wallet.send_payment(generate_address(), 3, idempotency_key="a")
    with pytest.raises(tovana.IdempotencyKeyReusedError):
        wallet.make_deposit(AMOUNT, idempotency_key="a")


def test_parallel_deposits_share_one_coin(era_2_user: User) -> None:
    wallet = era_2_user.open_wallet()
    era_2_user.devnet.run_wallet("faucet", str(3 * AMOUNT), f"--to={wallet.base_address}")
    era_2_user.devnet.mine_blocks(1)
    second: list[Future[tovana.Deposit]] = []
    with ThreadPoolExecutor() as pool:

        def start_second_deposit(progress: dict[str, Any]) -> None:
            if progress["event"] == "registered":
                second.append(pool.submit(wallet.make_deposit, AMOUNT, idempotency_key="b"))
                wait(second, timeout=1)

        first = wallet.make_deposit(AMOUNT, idempotency_key="a", on_progress=start_second_deposit)
        assert first.txid != second[0].result().txid


def generate_payee(user: User) -> str:
    client, directory = Client(user.network_file), user.directory / "payee"
    return Wallet(client, tovana.generate_mnemonic(), directory).base_address


def test_superseded_withdrawal_of_era_1_fails_permanently(era_1_user: User) -> None:
    call = f"wallet.make_withdrawal(wallet.base_address, {AMOUNT}, idempotency_key='a')"
    era_1_user.run_until_killed(call, "stored")
    wallet = era_1_user.open_wallet()
    wallet.send_payment(generate_address(), 3, idempotency_key="b")
    for _ in range(2):
        with pytest.raises(tovana.WithdrawalError) as raised:
            wallet.resume_operation("a")
        [(row, error)] = raised.value.failures
        assert row == Row(wallet.base_address, AMOUNT) and isinstance(error, tovana.RefusedError)
        assert not wallet.list_unfinished_keys()


def test_client_fails_over_from_silent_operators(era_2_user: User) -> None:
    user, text = era_2_user, era_2_user.network_file.read_text()
    with socket.create_server(("127.0.0.1", 0)) as server:
        silent_url = f"https://127.0.0.1:{server.getsockname()[1]}"
        for operator in user.devnet.list_nodes("operator")[:2]:
            url = operator["api_url"].replace("http://", "https://")
            user.network_file.write_text(text.replace(f'"{url}"', f'"{silent_url}"'))
            user.open_wallet().send_payment(generate_address(), 2, idempotency_key=url)
        assert [entry.debit for entry in user.list_entries()] == [0, 2, 2]


def test_tls_refuses_a_server_with_the_key_of_another_member(era_2_user: User) -> None:
    text, pattern = era_2_user.network_file.read_text(), re.compile('api_url = ".*"')
    urls = pattern.findall(text)
    rotated = iter(urls[1:] + urls[:1])
    era_2_user.network_file.write_text(pattern.sub(lambda _: next(rotated), text))
    with pytest.raises(tovana.UnavailableError, match="certificate"):
        Client(era_2_user.network_file, timeout_seconds=2).get_account(generate_address())


def test_bad_arguments_raise_typed_errors_and_store_nothing(era_2_user: User) -> None:
    user, wallet = era_2_user, era_2_user.open_wallet()
    valid: dict[str, Any] = {"recipient": generate_address(), "amount": 1, "idempotency_key": "a"}
    fee = Client(user.network_file).quote_transfer_fee([valid["recipient"]])
    for name, value, error_class, message in [
        ("amount", 0, tovana.InvalidArgumentError, "amount at index 0 is 0"),
        ("amount", 2.5, tovana.InvalidArgumentError, "is 2.5"),
        ("amount", 2**64, tovana.InvalidArgumentError, str(2**64)),
        ("amount", BALANCE + 1, tovana.InsufficientBalanceError, str(BALANCE + 1 + fee)),
        ("recipient", "tov1x", tovana.InvalidArgumentError, "recipient at index 0.*tov1x"),
        ("idempotency_key", "", tovana.InvalidArgumentError, "key has 0 bytes"),
    ]:
        arguments = valid.copy()
        arguments[name] = value
        with pytest.raises(error_class, match=message):
            wallet.send_payment(**arguments)
    with pytest.raises(tovana.InvalidArgumentError, match="bcrt1p"):
        wallet.make_withdrawal(wallet.address, AMOUNT, idempotency_key="a")
    with pytest.raises(tovana.InsufficientBalanceError, match="base coins"):
        wallet.make_deposit(AMOUNT, idempotency_key="a")
    with pytest.raises(tovana.InvalidArgumentError, match="max_fee"):
        wallet.make_deposit(AMOUNT, idempotency_key="a", fee=9, max_fee=8)
    with pytest.raises(tovana.InvalidArgumentError, match="23 words"):
        Wallet(Client(user.network_file), "abandon " * 23, user.directory)
    with pytest.raises(tovana.InvalidArgumentError, match="missing"):
        Client(user.directory / "missing.toml")
    assert not wallet.list_unfinished_keys()


def test_reference_is_refused_in_era_1(era_1_user: User) -> None:
    wallet = era_1_user.open_wallet()
    with pytest.raises(tovana.RequiresEra2Error, match="a reference"):
        wallet.send_payment(generate_address(), 1, idempotency_key="a", reference="invoice")
    assert not wallet.list_unfinished_keys()


def test_waiting_call_releases_the_gil_and_raises_keyboard_interrupt(devnet: Devnet) -> None:
    stream = Client(devnet.directory / "network.toml").stream_payments(generate_address())
    # A shell starts a background job with SIGINT ignored.
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            threading.Timer(0.2, os.kill, (os.getpid(), signal.SIGINT)).start()
            next(stream)
    finally:
        signal.signal(signal.SIGINT, previous_handler)


def test_forked_process_gets_an_error_instead_of_a_deadlock(devnet: Devnet) -> None:
    program = """
import os, sys, tovana
tovana.Client(sys.argv[1])
if os.fork() == 0:
    try:
        tovana.Client(sys.argv[1])
    except tovana.TovanaError as error:
        print(error.code, flush=True)
    os._exit(0)
os.wait()
"""
    command = [sys.executable, "-c", program, str(devnet.directory / "network.toml")]
    assert subprocess.check_output(command, timeout=TIMEOUT_SECONDS) == b"forked_process\n"
