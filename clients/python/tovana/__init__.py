"""The verifying SDK of Tovana, which binds the Rust SDK. docs/python.md is its manual."""

from ._native import generate_mnemonic
from .client import Account, Client, Payment, PaymentStream, Statement, StatementEntry
from .errors import (
    IdempotencyKeyReusedError,
    InsufficientBalanceError,
    InvalidArgumentError,
    RefusedError,
    RequiresEra2Error,
    TakeoverError,
    TovanaError,
    UnavailableError,
    UnfinishedError,
)
from .wallet import Deposit, Payout, Row, Transfer, Wallet, WithdrawalError

__all__ = [
    "Account",
    "Client",
    "Deposit",
    "IdempotencyKeyReusedError",
    "InsufficientBalanceError",
    "InvalidArgumentError",
    "Payment",
    "PaymentStream",
    "Payout",
    "RefusedError",
    "RequiresEra2Error",
    "Row",
    "Statement",
    "StatementEntry",
    "TakeoverError",
    "TovanaError",
    "Transfer",
    "UnavailableError",
    "UnfinishedError",
    "Wallet",
    "WithdrawalError",
    "generate_mnemonic",
]
