"""Transfers, deposits and withdrawals, each of which executes once for its idempotency key.

The Rust SDK prepares an operation without moving money, and completes it any number of times. This
module stores the operation between the two steps.
"""

import hashlib
import json
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from os import PathLike
from pathlib import Path
from weakref import ref

from . import _native
from ._store import Kind, Operation, Store
from .client import Account, Client, Json
from .errors import (
    InvalidArgumentError,
    RefusedError,
    TovanaError,
    UnfinishedError,
    build_error,
    check_integer,
)

ProgressCallback = Callable[[Json], object]
_NativeRows = list[tuple[str, int, str]]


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


class WithdrawalError(TovanaError):
    """Some signed withdrawals are unpaid. Those with a `RefusedError` will never be paid."""

    def __init__(self, payouts: list[Payout], failures: list[tuple[Row, TovanaError]]) -> None:
        total_count, (_, error) = len(payouts) + len(failures), failures[0]
        super().__init__(
            error.code, f"{len(failures)} of {total_count} withdrawals failed: {error}"
        )
        self.args = (payouts, failures)
        self.payouts = payouts
        self.failures = failures


class Wallet:
    """One account. Threads may share a wallet, and processes may share its `state_directory`.

    After any exception or crash, repeat the call with the same `idempotency_key`.
    """

    def __init__(self, client: Client, mnemonic: str, state_directory: str | PathLike[str]) -> None:
        """Restores the keys of `tovana wallet`. `state_directory` holds no secret key."""
        self._client = client
        self._native = _native.Wallet(client._native, mnemonic, partial(_list_deposits, ref(self)))
        self.address = self._native.get_address()
        self.base_address = self._native.get_base_address()
        self._store = Store(Path(state_directory, f"{client.network_id[:16]}-{self.address}"))

    def get_account(self, *, allow_unproved: bool = False) -> Account:
        return self._client.get_account(self.address, allow_unproved=allow_unproved)

    def get_base_balance(self, *, include_unconfirmed: bool = False) -> int:
        """Sums the base coins in final blocks. An unconfirmed coin's sender can still replace it."""
        confirmed, unconfirmed = self._native.read_base_balance()
        return confirmed + unconfirmed if include_unconfirmed else confirmed

    def send_payment(
        self, recipient: str, amount: int, *, idempotency_key: str, reference: str = ""
    ) -> Transfer:
        """Returns once the transfer is final."""
        rows = [Row(recipient, amount, reference)]
        return self.send_batch(rows, idempotency_key=idempotency_key)[0]

    def send_batch(self, rows: Iterable[Row], *, idempotency_key: str) -> list[Transfer]:
        """Pays the unpaid `rows`, and returns a transfer for each of `rows`, in their order."""
        native_rows = _convert_rows(rows)
        requested = self._request_operation(idempotency_key, "transfer", native_rows)
        return self._run_transfers(requested, self._native.build_entries(native_rows))

    def make_deposit(
        self,
        amount: int,
        *,
        idempotency_key: str,
        fee: int | None = None,
        max_fee: int | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> Deposit:
        """Deposits base coins, and waits for the credit. The base `fee` rises up to `max_fee`."""
        check_integer("amount", amount, 1)
        check_integer("fee", fee or 0)
        check_integer("max_fee", max_fee or 0)
        requested = self._request_operation(idempotency_key, "deposit", amount)
        with self._store.lock_operation(requested) as operation, ExitStack() as coin_lock:
            if not operation.state:
                coin_lock.enter_context(self._store.acquire_lock("coins"))
                state = self._native.certify_deposit(idempotency_key, amount, fee, max_fee)
                self._store.save_state(operation, state)
                _report_event(on_progress, '{"event": "registered"}')

            def report_progress(event: Json) -> None:
                # The next deposit needs this one's change, which the first broadcast creates.
                coin_lock.close()
                if on_progress is not None:
                    on_progress(event)

            return self._complete_deposit(operation, max_fee, report_progress)

    def make_withdrawal(
        self,
        destination: str,
        amount: int,
        *,
        idempotency_key: str,
        reference: str = "",
        fee: int | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> list[Payout]:
        """Waits for the final payouts: one, or several if `amount` exceeds the ledger's limit."""
        rows = [Row(destination, amount, reference)]
        return self._run_withdrawals(_convert_rows(rows), idempotency_key, fee, on_progress)

    def withdraw_batch(
        self,
        rows: Iterable[Row],
        *,
        idempotency_key: str,
        fee: int | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> list[Payout]:
        """Like `make_withdrawal`, for up to 4,096 payouts. `fee` applies to each."""
        return self._run_withdrawals(_convert_rows(rows), idempotency_key, fee, on_progress)

    def list_unfinished_keys(self) -> list[str]:
        """Lists the keys of the stored operations that may still move money, oldest first."""
        return [operation.key for operation in self._store.list_unfinished()]

    def resume_operation(
        self, idempotency_key: str, *, on_progress: ProgressCallback | None = None
    ) -> list[Transfer] | Deposit | list[Payout]:
        """Like repeating the call that stored the operation, without its arguments."""
        stored = self._store.find_operation(idempotency_key)
        if stored is None:
            message = f"no stored operation has idempotency_key {idempotency_key!r}"
            raise InvalidArgumentError("not_found", message)
        if stored.kind == "transfer":
            return self._run_transfers(stored, stored.state)
        with self._store.lock_operation(stored) as operation:
            if operation.kind == "deposit":
                return self._complete_deposit(operation, None, on_progress)
            return self._complete_withdrawals(operation, on_progress, is_resumed=True)

    def _request_operation(self, key: str, kind: Kind, terms: object) -> Operation:
        """Refuses a new `key` that only looks like another one. A stored key keeps its meaning."""
        operation = _build_operation(key, kind, terms)
        if self._store.find_operation(key) is None:
            self._native.check_new_key(key)
        return operation

    def _list_unfinished(self, kind: Kind) -> list[Operation]:
        return [operation for operation in self._store.list_unfinished() if operation.kind == kind]

    @contextmanager
    def _lock_nonces(self) -> Iterator[None]:
        with self._store.acquire_lock("nonces"):
            # A client of era 1 does not read the ledger's keys, so it would pay them again.
            # Clients of later eras can share a directory, so the counter stops at 2.
            if self._store.advance_counter("era", min(self._client.era, 2)) > self._client.era:
                message = "the network has upgraded from this client's era; create a new Client"
                raise TovanaError("outdated_client", message)
            self._native.advance_nonce(self._store.advance_counter("next_nonce", 0))
            yield

    def _run_transfers(self, requested: Operation, new_entries: str) -> list[Transfer]:
        with self._lock_nonces():
            operation = self._store.match_operation(requested)
            if operation.is_finished:
                return _parse_transfers(operation.state)
            if operation.state:
                return self._pay_stored_entries(operation, operation.state)
            if self._client.era >= 2:
                return _parse_transfers(self._native.pay_keyed_payroll(new_entries, operation.key))
            self._check_no_overlap(new_entries)
            return self._pay_stored_entries(operation, new_entries)

    def _check_no_overlap(self, entries: str) -> None:
        """In era 1, equal transfers with one nonce are one operation, so one would go unpaid."""
        for other in self._list_unfinished("transfer"):
            if _parse_terms(entries) & _parse_terms(other.state):
                message = (
                    f"nothing was sent: the operation with idempotency_key {other.key!r} is "
                    "unfinished, and has signed an equal transfer; resume it first"
                )
                raise UnfinishedError("unfinished", message)

    def _pay_stored_entries(self, operation: Operation, entries: str) -> list[Transfer]:
        try:
            entries = self._native.pay_payroll(entries, partial(self._store.save_state, operation))
        except RefusedError as error:
            if not operation.state:
                raise
            # No other refusal revokes a signature.
            if error.code != "duplicate_payment":
                message = f"idempotency_key {operation.key!r} has signed, unpaid transfers: {error}"
                raise UnfinishedError(error.code, message) from error
            entries = operation.state
        next_nonces = [it["nonce"] + 1 for it in json.loads(entries) if it["id"]]
        self._store.advance_counter("next_nonce", max(next_nonces, default=0))
        self._store.save_state(operation, entries, is_finished=True)
        return _parse_transfers(entries)

    def _complete_deposit(
        self, operation: Operation, max_fee: int | None, on_progress: ProgressCallback | None
    ) -> Deposit:
        if not operation.is_finished:
            result = {"amount": json.loads(operation.state)["terms"]["amount"]}
            try:
                result["txid"] = self._native.complete_deposit(
                    operation.state, max_fee, partial(_report_event, on_progress)
                )
            except RefusedError as error:
                # Only this code means that the deposit can never confirm.
                if error.code != "invalid_deposit":
                    raise
                result["failed"] = {"code": error.code, "message": error.message}
            self._store.save_state(operation, json.dumps(result), is_finished=True)
        result = json.loads(operation.state)
        if "failed" in result:
            raise build_error(**result["failed"])
        return Deposit(**result)

    def _run_withdrawals(
        self,
        rows: _NativeRows,
        key: str,
        fee: int | None,
        on_progress: ProgressCallback | None,
    ) -> list[Payout]:
        check_integer("fee", fee or 0)
        requested = self._request_operation(key, "withdrawal", sorted(rows))
        # Older releases stored the digest of the rows in their given order.
        unsorted = _build_operation(key, "withdrawal", rows)
        stored = self._store.find_operation(key)
        if stored is not None and stored.terms_digest == unsorted.terms_digest:
            requested = unsorted
        with self._store.lock_operation(requested) as operation:
            is_resumed = bool(operation.state)
            if not is_resumed:
                plan = self._native.plan_withdrawals(rows, key, fee)
                with self._lock_nonces():
                    self._store.save_state(operation, self._native.sign_withdrawals(plan))
                    next_nonce = self._native.submit_withdrawals(operation.state)
                    self._store.advance_counter("next_nonce", next_nonce)
                _report_event(on_progress, '{"event": "submitted"}')
            payouts = self._complete_withdrawals(operation, on_progress, is_resumed=is_resumed)
            return _sort_payouts(payouts, rows)

    def _complete_withdrawals(
        self, operation: Operation, on_progress: ProgressCallback | None, *, is_resumed: bool
    ) -> list[Payout]:
        has_pending_part = not operation.is_finished
        while has_pending_part:
            self._store.save_state(operation, self._native.renew_withdrawals(operation.state))
            parts = self._native.complete_withdrawals(
                operation.key, operation.state, is_resumed, partial(_report_event, on_progress)
            )
            states = {name for part in json.loads(parts) for name in part["state"]}
            self._store.save_state(operation, parts, is_finished=states <= {"paid", "failed"})
            has_pending_part, is_resumed = "pending" in states, False
        return _parse_payouts(operation.state)


def _list_deposits(reference: ref[Wallet]) -> list[str]:
    """The garbage collector cannot free a cycle through the native wallet, so `reference` is weak."""
    wallet = reference()
    return [it.state for it in wallet._list_unfinished("deposit")] if wallet else []


def _build_operation(key: str, kind: Kind, terms: object) -> Operation:
    _native.check_idempotency_key(key)
    return Operation(key, kind, hashlib.sha256(json.dumps(terms).encode()).hexdigest())


def _convert_rows(rows: Iterable[Row]) -> _NativeRows:
    native_rows = [(row.payee, row.amount, row.reference) for row in rows]
    if not native_rows:
        raise InvalidArgumentError("invalid_argument", "rows is empty; expected at least 1 row")
    for index, (_, amount, _) in enumerate(native_rows):
        check_integer(f"amount at index {index}", amount, 1)
    return native_rows


def _report_event(on_progress: ProgressCallback | None, event: str) -> None:
    if on_progress is not None:
        on_progress(json.loads(event))


def _parse_terms(entries: str) -> set[tuple[str, int]]:
    return {(entry["recipient"], entry["amount"]) for entry in json.loads(entries)}


def _parse_transfers(entries: str) -> list[Transfer]:
    parsed = json.loads(entries)
    if dropped_indexes := [index for index, it in enumerate(parsed) if not it["id"]]:
        message = (
            f"the rows at indexes {dropped_indexes} lost their nonces, and were dropped: a copy of "
            "state_directory may have made the equal transfers in the statement for them. All "
            "other rows are paid"
        )
        raise TovanaError("possible_repeat", message)
    return [
        Transfer(it["recipient"], it["amount"], it.get("reference", ""), it["nonce"], it["id"])
        for it in parsed
    ]


def _sort_payouts(payouts: list[Payout], rows: _NativeRows) -> list[Payout]:
    """Follows the order of `rows`, which a repeat may have changed. Parts keep the stored order."""
    indexes: defaultdict[tuple[str, int, str], list[int]] = defaultdict(list)
    for index, row in reversed(list(enumerate(rows))):
        indexes[row].append(index)
    terms = [(it.destination, it.amount, it.reference) for it in payouts]
    if sorted(terms) != sorted(rows):
        return payouts
    ordered = {indexes[row].pop(): payout for row, payout in zip(terms, payouts, strict=True)}
    return [ordered[index] for index in range(len(rows))]


def _parse_payouts(parts: str) -> list[Payout]:
    payouts: list[Payout] = []
    failures: list[tuple[Row, TovanaError]] = []
    for part in json.loads(parts):
        row, state = Row(part["destination"], part["amount"], part["reference"]), part["state"]
        if "paid" in state:
            payouts.append(Payout(row.payee, row.amount, row.reference, state["paid"]))
        elif "failed" in state:
            failures.append((row, build_error(**state["failed"])))
        else:
            _, failure = state["unresolved"]
            failures.append((row, UnfinishedError(**failure)))
    if failures:
        raise WithdrawalError(payouts, failures)
    return payouts
