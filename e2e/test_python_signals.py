"""The package `tovana` when a signal handler raises, and its quote for a whole balance."""

from collections.abc import Callable
from typing import Any

import pytest
from sdk_user import BALANCE, User, generate_address
from tovana import Client, Row

AMOUNTS = list(range(1, 21))


class InterruptingProxy:
    """Raises after every other call of `method_name`, as a handler does when the call has ended."""

    def __init__(self, native: object, method_name: str) -> None:
        self._native, self._method_name, self._call_count = native, method_name, 0

    def __getattr__(self, name: str) -> Callable[..., Any]:
        def call_method(*arguments: object) -> Any:
            result = getattr(self._native, name)(*arguments)
            if name == self._method_name:
                self._call_count += 1
                if self._call_count % 2:
                    raise KeyboardInterrupt
            return result

        return call_method


def test_interrupted_reads_skip_no_payment_and_no_entry(era_2_user: User) -> None:
    client, recipient = Client(era_2_user.network_file), generate_address()
    rows = [Row(recipient, amount) for amount in AMOUNTS]
    era_2_user.open_wallet(client=client).send_batch(rows, idempotency_key="a")
    stream: Any = client.stream_payments(recipient)
    stream._native = InterruptingProxy(stream._native, "peek_payment")
    for amount in AMOUNTS:
        with pytest.raises(KeyboardInterrupt):
            next(stream)
        assert next(stream).amount == amount

    statement: Any = client.read_statement(recipient)
    statement._native = InterruptingProxy(statement._native, "read_page")
    with pytest.raises(KeyboardInterrupt):
        next(statement)
    assert [next(statement).credit for _ in AMOUNTS] == AMOUNTS


def test_balance_less_the_quoted_fee_can_be_withdrawn(era_2_user: User) -> None:
    client = Client(era_2_user.network_file)
    wallet = era_2_user.open_wallet(client=client)
    amount = BALANCE - client.quote_withdrawal_fee(amount=BALANCE)
    wallet.make_withdrawal(wallet.base_address, amount, idempotency_key="a")
    # The fee is a share of the amount, which is less than the quoted one.
    assert client.get_account(wallet.address).balance <= 1
