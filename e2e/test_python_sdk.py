"""The package `tovana` on a devnet of each era, with every connection over TLS."""

import csv
import hashlib
import json
import os
import re
import signal
import socket
import subprocess
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, cast

import pytest
import tovana
import tovana_client
from conftest import TIMEOUT_SECONDS, Devnet
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from sdk_user import AMOUNT, BALANCE, User, generate_address
from test_python_client import build_client
from tovana import Client, Row, Wallet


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
    wallet = user.open_wallet(client=client)
    rows = [Row(recipient, amount) for amount in (5, 5, 7)]
    fee = client.quote_transfer_fee(row.payee for row in rows)

    def send_rows(wallet: Wallet) -> list[tovana.Transfer]:
        if client.era > 1:
            return wallet.send_batch(rows, idempotency_key="batch")
        keys = ["batch", "second", "third"]
        return [
            wallet.send_payment(row.payee, row.amount, idempotency_key=key)
            for row, key in zip(rows, keys, strict=True)
        ]

    transfers = send_rows(wallet)
    assert send_rows(user.open_wallet()) == transfers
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


def test_repeated_batch_may_change_its_order_and_no_destination(era_2_user: User) -> None:
    wallet, other = era_2_user.open_wallet(), era_2_user.open_wallet("other")
    rows = [Row(wallet.base_address, AMOUNT), Row(wallet.base_address, AMOUNT + 1)]
    payouts = wallet.withdraw_batch(rows, idempotency_key="a")
    assert wallet.withdraw_batch(rows[::-1], idempotency_key="a") == payouts[::-1]
    client, directory = Client(era_2_user.network_file), era_2_user.directory / "payee"
    payee = Wallet(client, tovana.generate_mnemonic(), directory)
    with pytest.raises(tovana.IdempotencyKeyReusedError):
        other.withdraw_batch([Row(payee.base_address, AMOUNT)], idempotency_key="a")


def test_progress_callback_can_call_the_wallet(era_2_user: User) -> None:
    wallet = era_2_user.open_wallet()
    # So many rows take every permit for the base ledger's requests.
    rows = [Row(wallet.base_address, 2_000 + index) for index in range(600)]
    readers: list[threading.Thread] = []

    def read_balance(progress: dict[str, Any]) -> None:
        if "index" in progress and progress["nonce"] % 20 == 0:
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
    era_2_user.request_coins(3 * AMOUNT)
    second: list[Future[tovana.Deposit]] = []
    with ThreadPoolExecutor() as pool:

        def start_second_deposit(progress: dict[str, Any]) -> None:
            if progress["event"] == "registered":
                second.append(pool.submit(wallet.make_deposit, AMOUNT, idempotency_key="b"))
                wait(second, timeout=1)

        first = wallet.make_deposit(AMOUNT, idempotency_key="a", on_progress=start_second_deposit)
        assert first.txid != second[0].result().txid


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
        ("recipient", None, tovana.InvalidArgumentError, "payee at index 0 has type NoneType"),
        ("reference", "\ud800", tovana.InvalidArgumentError, "reference at index 0.*surrogate"),
        ("reference", "x" * 999, tovana.InvalidArgumentError, "reference has 999 bytes"),
        ("idempotency_key", 7, tovana.InvalidArgumentError, "idempotency_key has type int"),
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


def test_wrong_types_and_unusable_files_raise_tovana_errors(era_2_user: User) -> None:
    user, client = era_2_user, Client(era_2_user.network_file)
    wallet = user.open_wallet()
    wrong: Any = None
    calls: list[Callable[[], object]] = [
        lambda: Client(wrong),
        lambda: Client(user.network_file, timeout_seconds=wrong),
        lambda: Wallet(wrong, user.mnemonic, user.directory),
        lambda: Wallet(client, wrong, user.directory),
        lambda: client.get_account(wrong),
        lambda: client.get_receipt(wrong),
        lambda: client.quote_transfer_fee([wrong]),
        lambda: client.read_statement(start=cast(datetime, "today")),
        lambda: client.stream_payments(wrong),
        lambda: wallet.send_batch(wrong, idempotency_key="a"),
        lambda: wallet.send_batch([], idempotency_key="a"),
        lambda: wallet.withdraw_batch([wrong], idempotency_key="a"),
        lambda: wallet.make_deposit(1, idempotency_key="a", on_progress=cast(Any, 1)),
        lambda: wallet.lookup_operation(wrong),
        lambda: wallet.resume_operation("unknown"),
    ]
    for call in calls:
        with pytest.raises(tovana.InvalidArgumentError):
            call()
    with pytest.raises(tovana.StorageError, match="missing"):
        client.export_statement(user.directory / "missing/statement.csv", wallet.address)
    with pytest.raises(tovana.StorageError, match=r"network\.toml"):
        Wallet(client, user.mnemonic, user.network_file)
    [directory] = (user.directory / "state").iterdir()
    for name in ["wallet.sqlite3", "operations.sqlite3"]:
        damaged = user.directory / f"damaged-{name}" / directory.name
        damaged.mkdir(parents=True)
        (damaged / name).write_bytes(b"damaged" * 1_000)
        with pytest.raises(tovana.StorageError, match="not a database"):
            Wallet(client, user.mnemonic, damaged.parent)


def test_era_1_refuses_a_key_that_its_ledger_cannot_record(era_1_user: User) -> None:
    user, recipient = era_1_user, generate_address()
    wallet = Wallet(Client(user.network_file), user.mnemonic, user.directory / "state")
    with pytest.raises(tovana.RequiresEra2Error, match="idempotency key"):
        wallet.send_payment(recipient, 1, idempotency_key="a")
    with pytest.raises(tovana.RequiresEra2Error, match="idempotency key"):
        wallet.make_withdrawal(wallet.base_address, AMOUNT, idempotency_key="a")
    with pytest.raises(tovana.RequiresEra2Error, match="payroll"):
        user.open_wallet().send_batch([Row(recipient, 1)] * 2, idempotency_key="a")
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
