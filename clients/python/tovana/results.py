"""The results of a wallet's calls, and their conversion from the engine's reports."""

import json
from dataclasses import dataclass, field
from typing import Literal

from .client import Json
from .errors import TovanaError, UnavailableError, UnfinishedError, build_error

State = Literal["open", "paid", "failed"]


@dataclass(frozen=True)
class Row:
    payee: str
    """A side address (`tov1…`) for a transfer, or a base address (`bcrt1p…`) for a withdrawal."""
    amount: int
    reference: str = ""


@dataclass(frozen=True)
class Transfer:
    recipient: str
    amount: int
    reference: str
    nonce: int
    operation_id: str


@dataclass(frozen=True)
class Deposit:
    amount: int
    txid: str


@dataclass(frozen=True)
class Payout:
    destination: str
    amount: int
    reference: str
    txid: str | None
    """`None` if another state directory or wallet made the withdrawal as a forced exit."""


@dataclass(frozen=True)
class Quote:
    """What a call would pay now. Rows that have executed do not count."""

    due_count: int
    amount: int
    fee: int
    total: int


@dataclass(frozen=True)
class RowStatus:
    payee: str
    amount: int
    reference: str
    state: State
    nonce: int | None
    operation_id: str | None
    txid: str | None
    error: TovanaError | None = field(compare=False)
    """Why the row has failed, or is still open."""


@dataclass(frozen=True)
class Operation:
    """What the ledgers show under one idempotency key. `paid` and `failed` are final."""

    idempotency_key: str
    kind: str | None
    """`transfer`, `withdrawal` or `deposit`, or `None` if no row is known."""
    state: State
    """`open` while any row may execute. Otherwise `failed` if any row has failed."""
    rows: list[RowStatus]
    """A state directory that never stored the operation lists only the rows that have executed."""
    error: TovanaError | None = field(compare=False)


class WithdrawalError(TovanaError):
    """Some withdrawals are unpaid. Those with a `RefusedError` will never be paid."""

    def __init__(self, payouts: list[Payout], failures: list[tuple[Row, TovanaError]]) -> None:
        total_count, (_, error) = len(payouts) + len(failures), failures[0]
        super().__init__(
            error.code, f"{len(failures)} of {total_count} withdrawals failed: {error}"
        )
        self.args = (payouts, failures)
        self.payouts = payouts
        self.failures = failures


def parse_quote(text: str) -> Quote:
    fields = json.loads(text)
    return Quote(fields["due_count"], fields["amount"], fields["fee"], fields["total"])


def parse_operation(text: str) -> Operation:
    fields = json.loads(text)
    rows = [RowStatus(**row | {"error": parse_error(row)}) for row in fields["rows"]]
    key, kind, state = fields["idempotency_key"], fields["kind"], fields["state"]
    return Operation(key, kind, state, rows, parse_error(fields))


def parse_error(fields: Json) -> TovanaError | None:
    """A refusal of an open row revokes no signature, so it is no `RefusedError`."""
    if fields["error"] is None:
        return None
    error = build_error(**fields["error"])
    if fields["state"] == "open" and not isinstance(error, UnavailableError):
        return UnfinishedError(error.code, error.message)
    return error


def get_transfers(operation: Operation) -> list[Transfer]:
    """Raises the operation's error unless every row is paid."""
    if (error := operation.error) is not None:
        indexes = [index for index, row in enumerate(operation.rows) if row.state != "paid"]
        unpaid = f"indexes {indexes[:20]}" + ", and more," * (len(indexes) > 20)
        message = (
            f"idempotency_key {operation.idempotency_key!r} is {operation.state}, and its rows at "
            f"{unpaid} are not known to be paid: {error}"
        )
        raise type(error)(error.code, message)
    transfers = []
    for row in operation.rows:
        assert row.nonce is not None and row.operation_id is not None
        transfers.append(
            Transfer(row.payee, row.amount, row.reference, row.nonce, row.operation_id)
        )
    return transfers


def get_deposit(operation: Operation) -> Deposit:
    if operation.error is not None:
        raise operation.error
    [row] = operation.rows
    assert row.txid is not None
    return Deposit(row.amount, row.txid)


def get_payouts(operation: Operation) -> list[Payout]:
    payouts: list[Payout] = []
    failures: list[tuple[Row, TovanaError]] = []
    for row in operation.rows:
        if row.error is None:
            payouts.append(Payout(row.payee, row.amount, row.reference, row.txid))
        else:
            failures.append((Row(row.payee, row.amount, row.reference), row.error))
    if failures:
        raise WithdrawalError(payouts, failures)
    return payouts
