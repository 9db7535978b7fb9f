"""Signs Tovana transfers and verifies their receipts, as docs/api.md specifies."""

from .client import ApiError, Client
from .formats import (
    VerificationError,
    compute_operation_id,
    get_address,
    sign_payment,
    sign_transfer,
)

__all__ = [
    "ApiError",
    "Client",
    "VerificationError",
    "compute_operation_id",
    "get_address",
    "sign_payment",
    "sign_transfer",
]
