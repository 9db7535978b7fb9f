"""The verifying SDK of Tovana, which binds the Rust SDK. docs/sdks.md is its manual."""

from ._native import generate_mnemonic
from .client import Account, Client, Payment, PaymentStream, Statement, StatementEntry
from .errors import (
    IdempotencyKeyReusedError,
    InsufficientBalanceError,
    InvalidArgumentError,
    RefusedError,
    RequiresEra2Error,
    StorageError,
    TakeoverError,
    TovanaError,
    UnavailableError,
    UnfinishedError,
)
from .links import (
    Link,
    LinkTransfer,
    PaymentRequest,
    RequestPayment,
    parse_payment_request,
    render_qr_svg,
)
from .results import Deposit, Operation, Payout, Quote, Row, RowStatus, Transfer, WithdrawalError
from .wallet import Wallet

__all__ = [
    "Account",
    "Client",
    "Deposit",
    "IdempotencyKeyReusedError",
    "InsufficientBalanceError",
    "InvalidArgumentError",
    "Link",
    "LinkTransfer",
    "Operation",
    "Payment",
    "PaymentRequest",
    "PaymentStream",
    "Payout",
    "Quote",
    "RefusedError",
    "RequestPayment",
    "RequiresEra2Error",
    "Row",
    "RowStatus",
    "Statement",
    "StatementEntry",
    "StorageError",
    "TakeoverError",
    "TovanaError",
    "Transfer",
    "UnavailableError",
    "UnfinishedError",
    "Wallet",
    "WithdrawalError",
    "generate_mnemonic",
    "parse_payment_request",
    "render_qr_svg",
]
