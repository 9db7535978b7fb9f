"""The package `tovana` on the state directories of released SDKs."""

import shutil
from contextlib import suppress
from pathlib import Path

import pytest
import tovana
from conftest import RELEASED_COMMITS, RELEASED_DIRECTORY
from sdk_user import AMOUNT, BALANCE, User, create_user, generate_address
from tovana import Row

# Adds two kill points to a released SDK: after its first save, and before its second.
RELEASED_SETUP = """
import tovana._store

def save_state(store, operation, state, save=tovana._store.Store.save_state, **keywords):
    if operation.state:
        on_progress({"event": "before_second_save"})
    save(store, operation, state, **keywords)
    on_progress({"event": "stored"})

tovana._store.Store.save_state = save_state
wallet = tovana.Wallet(client, mnemonic, state_directory)
"""

pytestmark = pytest.mark.released


def run_released(
    user: User,
    source: str,
    kill_point: str = "",
    state_name: str = "state",
    commit: str = RELEASED_COMMITS[-1],
) -> None:
    package_directory = RELEASED_DIRECTORY / commit / "python"
    user.run_program(RELEASED_SETUP + source, state_name, kill_point, package_directory)


def withdraw_released(
    user: User, rows: list[Row], kill_point: str = "", state_name: str = "state"
) -> None:
    source = f"from tovana import Row\nwallet.withdraw_batch({rows!r}, idempotency_key='a')"
    run_released(user, source, kill_point, state_name)


def resume_and_cancel(wallet: tovana.Wallet) -> Row:
    """Returns the only row that is unpaid because another version of the batch has its key."""
    with pytest.raises(tovana.WithdrawalError) as raised:
        wallet.resume_operation("a")
    [(row, error)] = raised.value.failures
    assert error.code == "idempotency_key_reused"
    assert wallet.cancel_operation("a").state == "failed" and not wallet.list_unfinished_keys()
    return row


# The SDK of 2ed60bf has only a test version of era 2.
@pytest.mark.parametrize(
    ("commit", "devnet_name"),
    [("2ed60bf", "era_1_devnet"), ("c4f46e39", "era_1_devnet"), ("c4f46e39", "devnet")],
)
def test_work_of_a_released_sdk_is_paid_once(
    request: pytest.FixtureRequest, tmp_path: Path, commit: str, devnet_name: str
) -> None:
    user, recipient = (
        create_user(request.getfixturevalue(devnet_name), tmp_path),
        generate_address(),
    )
    user.request_coins(4 * AMOUNT)
    payee = user.generate_payee()
    rows = [Row(payee, 7_000), Row(payee, 5_000)]
    calls = [
        f"make_deposit({AMOUNT}, idempotency_key=%r, on_progress=on_progress)",
        f"send_payment({recipient!r}, 3, idempotency_key=%r)",
        f"withdraw_batch([tovana.Row({payee!r}, it) for it in (7000, 5000)], idempotency_key=%r)",
    ]
    source = "\n".join(f"wallet.{call % key}" for call, key in zip(calls, "abc", strict=True))
    run_released(user, source, commit=commit)
    # From era 2 on, a released SDK stores no transfer.
    is_era_1 = devnet_name == "era_1_devnet"
    kill_points = ["broadcast", "before_second_save" * is_era_1, "stored"]
    for call, key, kill_point in zip(calls, "def", kill_points, strict=True):
        run_released(user, f"wallet.{call % key}", kill_point, commit=commit)

    [old_database] = (user.directory / "state").glob("*/operations.sqlite3")
    old_bytes = old_database.read_bytes()
    wallet = user.open_wallet()
    assert wallet.list_unfinished_keys() == list("def" if is_era_1 else "df")
    for deposit_key, transfer_key, withdrawal_key in ("def", "abc"):
        resumed = [wallet.resume_operation(key) for key in (withdrawal_key, deposit_key)]
        assert resumed == [
            wallet.withdraw_batch(rows, idempotency_key=withdrawal_key),
            wallet.make_deposit(AMOUNT, idempotency_key=deposit_key),
        ]
        transfer = wallet.send_payment(recipient, 3, idempotency_key=transfer_key)
        assert wallet.resume_operation(transfer_key) == [transfer]
    # A kill between the copy and the retirement of the old database leaves it like this.
    old_database.write_bytes(old_bytes)
    assert not user.open_wallet().list_unfinished_keys()
    entries = user.list_entries()
    assert sum(entry.debit for entry in entries) == 2 * 12_003
    assert sum(entry.credit for entry in entries) == BALANCE + 2 * AMOUNT

    source = """
try:
    tovana.Wallet(client, mnemonic, state_directory)
except tovana.TovanaError as error:
    on_progress({"event": "refused" * ("format version 2" in error.message)})
"""
    user.run_program(source, "state", "refused", RELEASED_DIRECTORY / commit / "python")


@pytest.mark.parametrize("kill_point", ["stored", "before_second_save"])
def test_killed_transfer_of_era_1_is_paid_once(era_1_user: User, kill_point: str) -> None:
    user, recipient = era_1_user, generate_address()
    run_released(user, f"wallet.send_payment({recipient!r}, 4, idempotency_key='a')", kill_point)
    wallet = user.open_wallet()
    wallet.send_payment(recipient, 4, idempotency_key="b")
    wallet.resume_operation("a")
    assert [entry.debit for entry in user.list_entries()] == [0, 4, 4]


def test_backup_of_era_1_repeats_no_row_that_has_a_later_nonce(era_1_user: User) -> None:
    user, recipient = era_1_user, generate_address()
    rows = f"[tovana.Row({recipient!r}, amount) for amount in (4, 5)]"
    run_released(user, f"wallet.send_batch({rows}, idempotency_key='a')", "stored")
    shutil.copytree(user.directory / "state", user.directory / "backup")
    client = tovana.Client(user.network_file)
    wallet, backup = (user.open_wallet(name, client) for name in ("state", "backup"))
    wallet.send_payment(recipient, 6, idempotency_key="b")
    wallet.resume_operation("a")
    for _ in range(2):
        with pytest.raises(tovana.TovanaError, match=r"indexes \[0\]") as error:
            backup.resume_operation("a")
        assert error.value.code == "possible_repeat" and not backup.list_unfinished_keys()
    assert [entry.debit for entry in user.list_entries()] == [0, 6, 5, 4]


def test_superseded_withdrawal_of_era_1_fails_permanently(era_1_user: User) -> None:
    row = Row(era_1_user.generate_payee(), AMOUNT)
    withdraw_released(era_1_user, [row], "stored")
    wallet = era_1_user.open_wallet()
    with pytest.raises(tovana.UnfinishedError, match='"a" holds'):
        wallet.send_payment(generate_address(), 3, idempotency_key="b")
    era_1_user.open_wallet("other").send_payment(generate_address(), 3, idempotency_key="b")
    for _ in range(2):
        with pytest.raises(tovana.WithdrawalError) as raised:
            wallet.resume_operation("a")
        [(failed_row, error)] = raised.value.failures
        assert failed_row == row and isinstance(error, tovana.RefusedError)
        assert not wallet.list_unfinished_keys()


def test_stored_batch_and_single_withdrawal_with_one_key_pay_once(era_2_user: User) -> None:
    other = era_2_user.open_wallet("other")
    withdraw_released(era_2_user, [Row(other.base_address, AMOUNT)], "stored")
    other.make_withdrawal(other.base_address, AMOUNT, idempotency_key="a")
    era_2_user.open_wallet().resume_operation("a")
    assert other.get_base_balance() == AMOUNT


def test_stored_row_that_another_host_has_corrected_is_dropped(era_2_user: User) -> None:
    user, address = era_2_user, era_2_user.open_wallet("other").base_address
    paid, corrected = Row(address, AMOUNT), Row(user.generate_payee(), 7_000)
    # Both later versions of the batch then name the same owner of its key.
    withdraw_released(user, [paid], state_name="first")
    withdraw_released(user, [paid, Row(address, 7_000)], "stored")
    withdraw_released(user, [paid, corrected], state_name="second")
    wallet = user.open_wallet()
    assert resume_and_cancel(wallet) == Row(address, 7_000)
    assert wallet.get_base_balance() == AMOUNT


def test_row_with_another_slot_on_another_host_is_paid_once(era_2_user: User) -> None:
    user, address = era_2_user, era_2_user.open_wallet("other").base_address
    rows = [Row(address, amount) for amount in (10_000, AMOUNT, 7_000)]
    withdraw_released(user, rows[:1], state_name="first")
    withdraw_released(user, rows, "stored")
    withdraw_released(user, rows[:2], state_name="second")
    wallet = user.open_wallet()
    with suppress(tovana.WithdrawalError):
        wallet.resume_operation("a")
    assert wallet.get_base_balance() // AMOUNT == 1


def test_stored_batch_that_lost_its_lock_pays_no_other_row(era_2_user: User) -> None:
    user, address = era_2_user, era_2_user.open_wallet("other").base_address
    rows = [Row(address, amount) for amount in (7_000, AMOUNT)]
    withdraw_released(user, rows, "stored")
    user.open_wallet("other").withdraw_batch(rows[:1], idempotency_key="a")
    wallet = user.open_wallet()
    assert resume_and_cancel(wallet) == rows[1]
    assert wallet.get_base_balance() == 7_000


def test_stored_row_that_equals_a_paid_row_is_paid_once(era_2_user: User) -> None:
    user, row = era_2_user, Row(era_2_user.open_wallet("other").base_address, AMOUNT)
    withdraw_released(user, [row], state_name="first")
    withdraw_released(user, [row, Row(row.payee, 7_000), row], "stored")
    # An attempt that leaves the other parts unresolved stores the first one as paid.
    source = """
import json
[operation] = wallet._store.list_unfinished()
parts = json.loads(operation.state)
parts[0]["state"] = {"paid": None}
wallet._store.save_state(operation, json.dumps(parts))
"""
    run_released(user, source)
    withdraw_released(user, [row, row], state_name="second")
    wallet = user.open_wallet()
    assert resume_and_cancel(wallet).amount == 7_000
    assert wallet.get_base_balance() == 2 * AMOUNT
