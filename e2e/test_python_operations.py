"""The package `tovana` after kills and on several hosts, and its lookups and cancellations."""

import os
import signal
import time
from typing import Any

import pytest
import tovana
from conftest import TIMEOUT_SECONDS
from sdk_user import AMOUNT, BALANCE, User, generate_address, pause_mining
from tovana import Client, Row


def test_killed_transfer_is_paid_once(user: User) -> None:
    recipient = generate_address()
    source = f"""
def send_payment():
    wallet.send_payment({recipient!r}, 4, idempotency_key="a")

thread = threading.Thread(target=send_payment)
thread.start()
while thread.is_alive() and not wallet.list_unfinished_keys():
    pass
on_progress({{"event": "stored"}})
"""
    user.run_until_killed(source, "stored")
    wallet = user.open_wallet()
    second = wallet.send_payment(recipient, 4, idempotency_key="b")
    first = wallet.send_payment(recipient, 4, idempotency_key="a")
    assert wallet.resume_operation("a") == [first] and first != second
    assert [entry.debit for entry in user.list_entries()] == [0, 4, 4]


def test_killed_deposits_are_credited_once(user: User) -> None:
    wallet, keys = user.open_wallet(), ["a", "b"]
    # The coins would cover a third deposit.
    user.request_coins(2 * AMOUNT, 3)
    with pause_mining(user.devnet):
        call = f"wallet.make_deposit({AMOUNT}, idempotency_key=%r, on_progress=on_progress)"
        for key in keys:
            user.run_until_killed(call % key, "confirmed")
        # A deposit is signed once its funding is final.
        user.devnet.mine_blocks(6)
        for key, kill_point in [("a", "registered"), ("b", "broadcast"), ("a", "broadcast")]:
            user.run_until_killed(call % key, kill_point)
    assert wallet.list_unfinished_keys() == keys
    resumed = [wallet.resume_operation(key) for key in keys]
    deposits = [wallet.make_deposit(AMOUNT, idempotency_key=key) for key in keys]
    assert resumed == deposits and not wallet.list_unfinished_keys()
    assert user.open_wallet("other").make_deposit(AMOUNT, idempotency_key="a") == deposits[0]
    credits = [(entry.txid, entry.credit) for entry in user.list_entries()[1:]]
    assert sorted(credits) == sorted((deposit.txid, AMOUNT) for deposit in deposits)


def kill_withdrawal(user: User, amounts: list[int], key: str, kill_point: str) -> None:
    rows = f"[tovana.Row(wallet.base_address, amount) for amount in {amounts}]"
    call = f"wallet.withdraw_batch({rows}, idempotency_key={key!r}, on_progress=on_progress)"
    user.run_until_killed(call, kill_point)


def test_killed_withdrawals_are_paid_once(user: User) -> None:
    wallet = user.open_wallet()
    for key in ["stored", "signed", "acknowledged", "paid"]:
        kill_withdrawal(user, [AMOUNT] * 2, key, kill_point=key)
        assert wallet.list_unfinished_keys() == [key]
        payouts = wallet.withdraw_batch([Row(wallet.base_address, AMOUNT)] * 2, idempotency_key=key)
        assert len(payouts) == 2 and all(payout.txid for payout in payouts)
        assert wallet.resume_operation(key) == payouts
    assert not wallet.list_unfinished_keys()
    assert sum(it.debit for it in user.list_entries()) == wallet.get_base_balance() == 8 * AMOUNT


def test_forked_child_does_not_keep_the_lock_of_a_killed_parent(era_2_user: User) -> None:
    user, child_file = era_2_user, era_2_user.directory / "child"
    source = f"""
def fork_child(progress):
    if (child_id := os.fork()) == 0:
        signal.pause()
    with open({str(child_file)!r}, "w") as file:
        file.write(str(child_id))
    on_progress({{"event": "forked"}})

wallet.make_withdrawal(wallet.base_address, {AMOUNT}, idempotency_key="a", on_progress=fork_child)
"""

    def refuse_waiting(progress: dict[str, Any]) -> None:
        assert progress["event"] != "waiting"

    user.run_until_killed(source, "forked")
    try:
        user.open_wallet().resume_operation("a", on_progress=refuse_waiting)
    finally:
        os.kill(int(child_file.read_text()), signal.SIGKILL)


def test_key_that_is_used_during_the_wait_for_a_connector_is_no_refusal(era_2_user: User) -> None:
    amount = BALANCE * 2 // 3
    with pause_mining(era_2_user.devnet):
        kill_withdrawal(era_2_user, [amount], "a", "requesting_connector")
    wallet, other = era_2_user.open_wallet(), era_2_user.open_wallet("other")
    payouts = other.make_withdrawal(wallet.base_address, amount, idempotency_key="a")
    assert wallet.make_withdrawal(wallet.base_address, amount, idempotency_key="a") == payouts
    assert wallet.get_base_balance() == amount


def test_batch_cannot_change_under_its_key(era_2_user: User) -> None:
    wallet, other = era_2_user.open_wallet(), era_2_user.open_wallet("other")
    transfer, withdrawal = Row(generate_address(), 5), Row(wallet.base_address, AMOUNT)
    wallet.send_batch([transfer], idempotency_key="transfer")
    wallet.withdraw_batch([withdrawal], idempotency_key="withdrawal")
    with pytest.raises(tovana.IdempotencyKeyReusedError):
        wallet.send_batch([transfer] * 2, idempotency_key="transfer")
    for host in (wallet, other):
        with pytest.raises(tovana.IdempotencyKeyReusedError):
            host.withdraw_batch([withdrawal] * 2, idempotency_key="withdrawal")
    assert [entry.debit for entry in era_2_user.list_entries() if entry.debit] == [5, AMOUNT]


def test_lookup_on_another_host_gives_the_outcome_and_sends_nothing(era_2_user: User) -> None:
    wallet, other = era_2_user.open_wallet(), era_2_user.open_wallet("other")
    unused = other.lookup_operation("transfer")
    assert (unused.state, unused.kind, unused.rows) == ("open", None, [])
    transfer = wallet.send_payment(generate_address(), 5, idempotency_key="transfer")
    [payout] = wallet.make_withdrawal(wallet.base_address, AMOUNT, idempotency_key="withdrawal")
    for host in (wallet, other):
        found = [host.lookup_operation(key) for key in ("transfer", "withdrawal")]
        assert [(it.kind, it.state) for it in found] == [
            ("transfer", "paid"),
            ("withdrawal", "paid"),
        ]
        assert [row.operation_id for row in found[0].rows] == [transfer.operation_id]
        assert [(row.amount, row.txid) for row in found[1].rows] == [(AMOUNT, payout.txid)]
    assert not other.list_unfinished_keys() and other.get_account().nonce == 2


def test_cancelled_key_pays_on_no_host_and_is_charged_once(era_2_user: User) -> None:
    user, recipient = era_2_user, generate_address()
    with pause_mining(user.devnet):
        kill_withdrawal(user, [AMOUNT], "stored", "stored")
    wallet, other = user.open_wallet(), user.open_wallet("other")
    transfer = wallet.send_payment(recipient, 5, idempotency_key="paid")
    for host in (other, wallet, wallet):
        for key in ("stored", "unused"):
            cancelled = host.cancel_operation(key)
            assert cancelled.state == "failed" and isinstance(cancelled.error, tovana.RefusedError)
    assert wallet.cancel_operation("paid").rows[0].operation_id == transfer.operation_id
    with pytest.raises(tovana.WithdrawalError) as raised:
        wallet.resume_operation("stored")
    assert raised.value.code == "cancelled" and not wallet.list_unfinished_keys()
    with pytest.raises(tovana.RefusedError):
        wallet.send_payment(recipient, 5, idempotency_key="unused")
    assert wallet.get_account().nonce == 3 and wallet.get_base_balance() == 0


@pytest.mark.parametrize("kind", ["transfer", "withdrawal"])
def test_whole_balance_is_sent_once(user: User, kind: str) -> None:
    client, recipient = Client(user.network_file), generate_address()
    wallet = user.open_wallet(client=client)

    def send_balance() -> int:
        if kind == "transfer":
            return wallet.send_whole_balance(recipient, idempotency_key="all").amount
        payouts = wallet.withdraw_whole_balance(wallet.base_address, idempotency_key="all")
        return sum(payout.amount for payout in payouts)

    amount = send_balance()
    assert BALANCE * 99 // 100 < amount <= BALANCE and wallet.get_account().balance == 0
    user.devnet.run_wallet("send", wallet.address, "5000")
    assert send_balance() == amount
    assert sum(entry.debit for entry in user.list_entries()) == amount


def test_quote_has_the_checks_and_the_fee_of_the_call(era_2_user: User) -> None:
    wallet, row = era_2_user.open_wallet(), Row(generate_address(), 5)
    with pytest.raises(tovana.InsufficientBalanceError):
        wallet.quote_batch([Row(row.payee, BALANCE)], idempotency_key="a")
    withdrawal = Row(wallet.base_address, AMOUNT)
    total = wallet.quote_batch([row, row], idempotency_key="a").total
    total += wallet.quote_withdrawals([withdrawal], idempotency_key="b").total
    wallet.send_batch([row, row], idempotency_key="a")
    wallet.withdraw_batch([withdrawal], idempotency_key="b")
    assert wallet.get_account().balance == BALANCE - total
    assert wallet.quote_batch([row, row], idempotency_key="a") == tovana.Quote(0, 0, 0, 0)


def test_link_is_collected_or_cancelled_once(era_2_user: User) -> None:
    client = Client(era_2_user.network_file)
    sender, restored = (era_2_user.open_wallet(name, client) for name in ["state", "restored"])
    relative = tovana.Wallet(client, tovana.generate_mnemonic(), era_2_user.directory / "relative")
    first, second = (sender.create_link(AMOUNT, idempotency_key=key) for key in ["a", "b"])
    assert restored.create_link(AMOUNT, idempotency_key="b") == second
    assert restored.list_links() == [second, first] and first.url not in repr(first)

    assert [relative.collect_link(first.url).is_repeat for _ in range(2)] == [False, True]
    assert restored.cancel_link(second.url).link.state == "cancelled"
    for call, link, code in [
        (sender.cancel_link, first, "collected"),
        (relative.collect_link, second, "cancelled"),
    ]:
        with pytest.raises(tovana.RefusedError) as error:
            call(link.url)
        assert error.value.code == code
    with pytest.raises(tovana.InvalidArgumentError, match="mistyped"):
        relative.collect_link(first.url[:-1])
    assert relative.get_account().balance == AMOUNT
    assert sender.get_account().balance == BALANCE - AMOUNT - 320 - 220


def test_payment_request_is_paid_once(era_2_user: User) -> None:
    client = Client(era_2_user.network_file)
    payee = tovana.Wallet(client, tovana.generate_mnemonic(), era_2_user.directory / "payee")
    request = payee.create_payment_request(AMOUNT, reference="rent & más")
    assert tovana.parse_payment_request(request.uri) == request
    assert "<svg" in tovana.render_qr_svg(request.uri)
    assert payee.find_request_payment(request.uri) is None

    payers = [era_2_user.open_wallet(name, client) for name in ["state", "other"]]
    first, repeat = (payer.pay_payment_request(request.uri) for payer in payers)
    assert first == repeat and payee.get_account().balance == AMOUNT
    # The nodes that agree on the history may lag behind the receipt.
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while (payment := payee.find_request_payment(request.uri)) is None:
        assert time.monotonic() < deadline
    assert payment == tovana.RequestPayment(payers[0].address, AMOUNT, first.operation_id)
    with pytest.raises(tovana.InvalidArgumentError, match="send_payment"):
        payers[0].pay_payment_request(payee.address, 1)
