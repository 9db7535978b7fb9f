"""Transfers, deposits and withdrawals, each of which executes once for its idempotency key.

The Rust wallet engine stores, signs and follows them. This module only converts its arguments.
"""

import json
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from os import PathLike
from typing import Literal

from . import _native
from ._arguments import (
    build_argument_error,
    check_integer,
    check_text,
    check_type,
    convert_list,
    convert_path,
)
from .client import Account, Client, Json
from .links import (
    Link,
    LinkTransfer,
    PaymentRequest,
    RequestPayment,
    parse_link,
    parse_link_transfer,
)
from .results import (
    Deposit,
    Operation,
    Payout,
    Quote,
    Row,
    Transfer,
    get_deposit,
    get_payouts,
    get_transfers,
    parse_operation,
    parse_quote,
)

ProgressCallback = Callable[[Json], object]


@dataclass(frozen=True)
class _Request:
    kind: Literal["transfer", "deposit", "withdrawal"]
    rows: list[tuple[str, int, str]]
    key: str
    fee: int | None = None
    max_fee: int | None = None
    is_whole_balance: bool = False

    def __post_init__(self) -> None:
        check_text("idempotency_key", self.key)
        for name, fee in [("fee", self.fee), ("max_fee", self.max_fee)]:
            if fee is not None:
                check_integer(name, fee)


class Wallet:
    """One account. Threads may share a wallet, and processes may share its `state_directory`.

    After any exception or crash, repeat the call with the same `idempotency_key`.
    """

    def __init__(
        self,
        client: Client,
        mnemonic: str,
        state_directory: str | PathLike[str],
        *,
        allow_local_keys: bool = False,
    ) -> None:
        """Restores the keys of `tovana wallet`. `state_directory` holds no secret key.

        The ledger of era 1 records no idempotency key, so a transfer or a withdrawal is refused
        there. `allow_local_keys` permits it, and records its key in `state_directory` alone.
        """
        check_type("client", client, Client)
        check_text("mnemonic", mnemonic)
        check_type("allow_local_keys", allow_local_keys, bool)
        directory = convert_path("state_directory", state_directory)
        self._client = client
        self._native = _native.Wallet(client._native, mnemonic, directory, allow_local_keys)
        self.address = self._native.get_address()
        self.base_address = self._native.get_base_address()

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
        request = _Request("transfer", _convert_rows(rows), idempotency_key)
        return get_transfers(self._pay_request(request))

    def send_whole_balance(
        self, recipient: str, *, idempotency_key: str, reference: str = ""
    ) -> Transfer:
        """Sends all that the fee leaves. A repeat returns the first transfer, and sends no more."""
        rows = _convert_rows([Row(recipient, 1, reference)])
        request = _Request("transfer", rows, idempotency_key, is_whole_balance=True)
        return get_transfers(self._pay_request(request))[0]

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
        request = _Request("deposit", [(self.address, amount, "")], idempotency_key, fee, max_fee)
        return get_deposit(self._pay_request(request, on_progress))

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
        return self.withdraw_batch(
            rows, idempotency_key=idempotency_key, fee=fee, on_progress=on_progress
        )

    def withdraw_batch(
        self,
        rows: Iterable[Row],
        *,
        idempotency_key: str,
        fee: int | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> list[Payout]:
        """Like `make_withdrawal`, for up to 4,096 payouts. `fee` applies to each."""
        request = _Request("withdrawal", _convert_rows(rows), idempotency_key, fee)
        return get_payouts(self._pay_request(request, on_progress))

    def withdraw_whole_balance(
        self,
        destination: str,
        *,
        idempotency_key: str,
        reference: str = "",
        fee: int | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> list[Payout]:
        """Like `make_withdrawal`, for all that the fees leave."""
        rows = _convert_rows([Row(destination, 1, reference)])
        request = _Request("withdrawal", rows, idempotency_key, fee, is_whole_balance=True)
        return get_payouts(self._pay_request(request, on_progress))

    def quote_batch(self, rows: Iterable[Row], *, idempotency_key: str) -> Quote:
        """Makes every check of `send_batch`, and stores and sends nothing."""
        request = _Request("transfer", _convert_rows(rows), idempotency_key)
        return parse_quote(self._native.quote_request(request))

    def quote_withdrawals(
        self, rows: Iterable[Row], *, idempotency_key: str, fee: int | None = None
    ) -> Quote:
        """Makes every check of `withdraw_batch`, and stores and sends nothing."""
        request = _Request("withdrawal", _convert_rows(rows), idempotency_key, fee)
        return parse_quote(self._native.quote_request(request))

    def create_payment_request(
        self, amount: int | None = None, *, reference: str = ""
    ) -> PaymentRequest:
        """Returns a `tovana:` URI that an account pays once. It stores and sends nothing."""
        if amount is not None:
            check_integer("amount", amount, 1)
        check_text("reference", reference)
        return PaymentRequest(**json.loads(self._native.create_payment_request(amount, reference)))

    def pay_payment_request(self, uri: str, amount: int | None = None) -> Transfer:
        """Pays `uri` once, on any host. `amount` is required if the request has none."""
        check_text("uri", uri)
        if amount is not None:
            check_integer("amount", amount, 1)
        return get_transfers(parse_operation(self._native.pay_payment_request(uri, amount)))[0]

    def find_request_payment(self, uri: str) -> RequestPayment | None:
        """Returns the newest transfer that pays the request in full, with a verified receipt."""
        check_text("uri", uri)
        fields = json.loads(self._client._native.find_request_payment(uri))
        return None if fields is None else RequestPayment(**fields)

    def create_link(self, amount: int, *, idempotency_key: str) -> Link:
        """Funds a link whose holder can collect `amount`. A repeat returns the same link."""
        check_integer("amount", amount, 1)
        check_text("idempotency_key", idempotency_key)
        report, url = self._native.create_link(amount, idempotency_key)
        get_transfers(parse_operation(report))
        assert url is not None
        return self.read_link(url)

    def read_link(self, url: str) -> Link:
        """Reads the state of anyone's link, and sends nothing."""
        check_text("url", url)
        return parse_link(json.loads(self._native.read_link(url)))

    def collect_link(self, url: str) -> LinkTransfer:
        """Moves the link's amount to this account. It is safe to repeat."""
        check_text("url", url)
        return parse_link_transfer(self._native.collect_link(url))

    def cancel_link(self, url: str) -> LinkTransfer:
        """Takes back a link of this account, unless it is collected first. It is safe to repeat."""
        check_text("url", url)
        return parse_link_transfer(self._native.cancel_link(url))

    def list_links(self) -> list[Link]:
        """Lists the links of all hosts, newest first. It reads the account's whole history."""
        return [parse_link(fields) for fields in json.loads(self._native.list_links())]

    def list_unfinished_keys(self) -> list[str]:
        """Lists the keys of the stored operations that may still move money, oldest first."""
        return self._native.list_unfinished_keys()

    def resume_operation(
        self, idempotency_key: str, *, on_progress: ProgressCallback | None = None
    ) -> list[Transfer] | Deposit | list[Payout]:
        """Like repeating the call that stored the operation, without its arguments."""
        check_text("idempotency_key", idempotency_key)
        report = self._native.resume_operation(idempotency_key, _convert_callback(on_progress))
        operation = parse_operation(report)
        if operation.kind == "transfer":
            return get_transfers(operation)
        return get_deposit(operation) if operation.kind == "deposit" else get_payouts(operation)

    def lookup_operation(self, idempotency_key: str) -> Operation:
        """Reads the key's outcome from the ledgers, and sends nothing. An unused key is `open`."""
        check_text("idempotency_key", idempotency_key)
        return parse_operation(self._native.lookup_operation(idempotency_key))

    def cancel_operation(self, idempotency_key: str) -> Operation:
        """Ends each row that has not executed, on every host. A row may execute first.

        The result is `paid` or `failed`, unless the cancellation has yet to execute.
        """
        check_text("idempotency_key", idempotency_key)
        return parse_operation(self._native.cancel_operation(idempotency_key))

    def _pay_request(
        self, request: _Request, on_progress: ProgressCallback | None = None
    ) -> Operation:
        return parse_operation(self._native.pay_request(request, _convert_callback(on_progress)))


def _convert_rows(rows: Iterable[Row]) -> list[tuple[str, int, str]]:
    native_rows = []
    for index, row in enumerate(convert_list("rows", rows)):
        check_type(f"the row at index {index}", row, Row)
        check_text(f"payee at index {index}", row.payee)
        check_integer(f"amount at index {index}", row.amount, 1)
        check_text(f"reference at index {index}", row.reference)
        native_rows.append((row.payee, row.amount, row.reference))
    return native_rows


def _convert_callback(on_progress: ProgressCallback | None) -> Callable[[str], object] | None:
    if on_progress is None:
        return None
    if not callable(on_progress):
        raise build_argument_error("on_progress", on_progress, "a callable")
    return lambda event: on_progress(json.loads(event))
