"""The exceptions of the SDK."""


class TovanaError(Exception):
    """`code` is stable, and is the HTTP API's where that has one. `message` may change."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return self.message


class InvalidArgumentError(TovanaError, ValueError):
    """An argument is malformed or out of range. The call signed nothing."""


class RequiresEra2Error(InvalidArgumentError):
    """An argument needs era 2, and the network follows the rules of era 1."""


class UnavailableError(TovanaError):
    """No node gave a valid answer within the timeout. The operation may still execute."""


class UnfinishedError(TovanaError):
    """An operation cannot execute now, and may execute later. Resume or cancel it by its key."""


class StorageError(TovanaError):
    """A file or `state_directory` cannot be read or written."""


class TakeoverError(TovanaError):
    """A takeover has dropped payments or statement entries that the caller has read.

    Discard those above `resume_from` (a stream) or from it on (a statement). Then pass it as `after`
    or `cursor`, which yields each of them that has executed since.
    """

    def __init__(self, message: str, resume_from: int) -> None:
        super().__init__("dropped_by_takeover", message)
        self.args = (message, resume_from)
        self.resume_from = resume_from


class RefusedError(TovanaError):
    """The ledger's rules refuse the operation."""


class InsufficientBalanceError(RefusedError):
    """The balance, or the base coins, do not cover the amounts and their fees."""


class IdempotencyKeyReusedError(RefusedError):
    """An earlier call used the idempotency key with another payee, amount or reference."""


_ERROR_CLASSES: dict[str, type[TovanaError]] = {
    "cancelled": RefusedError,
    "collected": RefusedError,
    "duplicate_payment": RefusedError,
    "executed_on_base": TovanaError,
    "fee_exceeds_amount": RefusedError,
    "fee_too_low": RefusedError,
    "idempotency_key_reused": IdempotencyKeyReusedError,
    "insufficient_balance": InsufficientBalanceError,
    "invalid_amount": RefusedError,
    "invalid_argument": InvalidArgumentError,
    "invalid_deposit": RefusedError,
    "invalid_operation": RefusedError,
    "nonce_too_high": UnavailableError,
    "nonce_used": RefusedError,
    "not_found": InvalidArgumentError,
    "overloaded": UnavailableError,
    "rate_limited": UnavailableError,
    "refunded": RefusedError,
    "requires_era_2": RequiresEra2Error,
    "storage": StorageError,
    "timeout": UnavailableError,
    "unavailable": UnavailableError,
    "unfinished": UnfinishedError,
    "unproved": UnavailableError,
}


def build_error(code: str, message: str) -> TovanaError:
    return _ERROR_CLASSES.get(code, TovanaError)(code, message)
