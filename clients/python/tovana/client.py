"""Verified reads, which need no keys."""

import json
from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from os import PathLike
from typing import Any, Self

from . import _native
from ._arguments import (
    check_integer,
    check_seconds,
    check_text,
    check_type,
    convert_list,
    convert_path,
)
from .errors import InvalidArgumentError

Json = dict[str, Any]

_EPOCH = datetime.fromtimestamp(0, UTC)


@dataclass(frozen=True)
class Account:
    address: str
    balance: int
    nonce: int
    height: int
    is_proved: bool
    """If false, no node had a recent certified root, and the account may be out of date."""


@dataclass(frozen=True)
class Payment:
    position: int
    """Pass it as `after` to resume the stream."""
    sender: str
    amount: int
    reference: str
    operation_id: str
    receipt: Json = field(repr=False, compare=False)


@dataclass(frozen=True)
class StatementEntry:
    cursor: int
    timestamp_ms: int
    account: str
    kind: str
    credit: int
    debit: int
    fee: int
    balance: int
    counterparty: str | None
    destination: str | None
    reference: str
    nonce: int | None
    operation_id: str | None
    txid: str | None


class PaymentStream:
    """An endless iterator over an account's incoming transfers, in log order.

    It ends with a `TakeoverError` if a takeover has dropped payments that the caller has received.
    """

    def __init__(self, native: _native.PaymentStream) -> None:
        self._native = native

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Payment:
        payment = self._take_payment(None)
        assert payment is not None
        return payment

    def receive_payment(self, timeout_seconds: float) -> Payment | None:
        """Returns `None` after `timeout_seconds`. The stream stays usable, and skips nothing."""
        check_seconds("timeout_seconds", timeout_seconds)
        return self._take_payment(timeout_seconds)

    def _take_payment(self, timeout_seconds: float | None) -> Payment | None:
        """The removal comes last, so that a signal handler's exception leaves the payment."""
        while (fields := json.loads(self._native.peek_payment(timeout_seconds))) is not None:
            payment = Payment(**fields)
            if self._native.take_payment(payment.position):
                return payment
        return None


class Statement:
    """An iterator over balance changes, oldest first. It holds one page in memory."""

    def __init__(self, native: _native.Statement, follows_blocks: bool) -> None:
        self._native = native
        self._follows_blocks = follows_blocks
        self._entries: list[StatementEntry] = []
        self._page_index = 0
        self.opening_balance = native.get_balance()
        """`None` unless the statement is of one account."""

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> StatementEntry:
        """After an exception, the next call continues at the same entry."""
        while not self._entries:
            page = json.loads(self._native.read_page(self._page_index))
            entries = [
                StatementEntry(it["cursor"], it["timestamp_ms"], **it["change"], **it["cause"])
                for it in reversed(page or [])
            ]
            self._entries, self._page_index = entries, self._page_index + 1
            if page is None and self._follows_blocks:
                self._native.wait_for_blocks()
            elif page is None:
                raise StopIteration
        return self._entries.pop()


class Client:
    """Reaches a network through any of its nodes, and verifies their answers. It is thread-safe."""

    def __init__(self, network_file: str | PathLike[str], *, timeout_seconds: float = 30) -> None:
        """`network_file` is the trusted network.toml. `timeout_seconds` limits each request."""
        check_seconds("timeout_seconds", timeout_seconds)
        self._native = _native.Client(convert_path("network_file", network_file), timeout_seconds)
        self.network_id = self._native.get_network_id()
        self.era = self._native.get_era()

    def get_account(self, address: str, *, allow_unproved: bool = False) -> Account:
        """Raises `UnavailableError` if no node proves the account, unless `allow_unproved`."""
        check_text("address", address)
        return Account(**json.loads(self._native.get_account(address, bool(allow_unproved))))

    def get_receipt(self, operation_id: str) -> Json | None:
        """Returns the JSON document that `tovana wallet verify` checks offline."""
        check_text("operation_id", operation_id)
        document: Json | None = json.loads(self._native.get_receipt(operation_id))
        return document

    def quote_transfer_fee(self, recipients: Iterable[str]) -> int:
        """Returns the total fee of one batch with a transfer to each of `recipients`."""
        addresses = convert_list("recipients", recipients)
        for index, address in enumerate(addresses):
            check_text(f"recipient at index {index}", address)
        return self._native.quote_transfer_fee(addresses)

    def quote_withdrawal_fee(self, withdrawal_count: int = 1, *, amount: int = 0) -> int:
        """Returns all fees of each withdrawal of a batch whose mean amount is `amount`."""
        check_integer("amount", amount)
        check_integer("withdrawal_count", withdrawal_count, 1)
        return self._native.quote_withdrawal_fee(withdrawal_count, amount)

    def stream_payments(self, recipient: str, *, after: int = 0) -> PaymentStream:
        """Streams the transfers to `recipient` whose position is above `after`."""
        check_text("recipient", recipient)
        check_integer("after", after)
        return PaymentStream(self._native.stream_payments(recipient, after))

    def read_statement(
        self,
        account: str | None = None,
        *,
        txid: str | None = None,
        cursor: int = 0,
        start: datetime | None = None,
        end: datetime | None = None,
    ) -> Statement:
        """`cursor` and `start` are inclusive, `end` is exclusive. No `account` selects all."""
        native = self._open_statement(account, txid, cursor, start, end)
        return Statement(native, follows_blocks=False)

    def follow_statement(self, account: str | None = None, *, cursor: int = 0) -> Statement:
        """Like `read_statement`, but waits for new entries and never ends."""
        native = self._open_statement(account, None, cursor, None, None)
        return Statement(native, follows_blocks=True)

    def export_statement(
        self,
        path: str | PathLike[str],
        account: str | None = None,
        *,
        start: datetime | None = None,
        end: datetime | None = None,
    ) -> None:
        """Writes the CSV of `tovana wallet statement`. After an exception, the file is partial."""
        self._open_statement(account, None, 0, start, end).write_csv(convert_path("path", path))

    def _open_statement(
        self,
        account: str | None,
        txid: str | None,
        cursor: int,
        start: datetime | None,
        end: datetime | None,
    ) -> _native.Statement:
        for name, text in [("account", account), ("txid", txid)]:
            if text is not None:
                check_text(name, text)
        check_integer("cursor", cursor)
        return self._native.open_statement(
            account, txid, cursor, _convert_time("start", start), _convert_time("end", end)
        )


def _convert_time(name: str, time: datetime | None) -> int | None:
    """Returns Unix time in milliseconds."""
    if time is None:
        return None
    check_type(name, time, datetime)
    if time.utcoffset() is None:
        raise InvalidArgumentError("invalid_argument", f"{name} is {time}, which has no time zone")
    return max(0, (time - _EPOCH) // timedelta(milliseconds=1))
