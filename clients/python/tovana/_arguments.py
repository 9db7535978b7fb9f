"""Checks of argument types, so that a wrong one raises `InvalidArgumentError` and names itself."""

import os
from collections.abc import Iterable
from typing import Any, TypeVar

from .errors import InvalidArgumentError

_Item = TypeVar("_Item")


def build_argument_error(name: str, value: object, expected: str) -> InvalidArgumentError:
    message = f"{name} is {value!r:.100}; expected {expected}"
    return InvalidArgumentError("invalid_argument", message)


def check_type(name: str, value: object, expected: type) -> None:
    """Does not print `value`, which may be a mnemonic."""
    if not isinstance(value, expected):
        message = f"{name} has type {type(value).__name__}; expected {expected.__name__}"
        raise InvalidArgumentError("invalid_argument", message)


def check_integer(name: str, value: int, minimum: int = 0) -> None:
    if type(value) is not int or not minimum <= value < 2**64:
        raise build_argument_error(name, value, f"an int from {minimum} to 2^64 - 1")


def check_seconds(name: str, value: float) -> None:
    if not isinstance(value, int | float) or not 0 <= value < 2**32:
        raise build_argument_error(name, value, "a number from 0 to 2^32 - 1")


def check_text(name: str, value: str) -> None:
    check_type(name, value, str)
    try:
        value.encode()
    except UnicodeEncodeError as error:
        message = f"{name} has a surrogate at index {error.start}, which UTF-8 cannot encode"
        raise InvalidArgumentError("invalid_argument", message) from None


def convert_path(name: str, value: Any) -> str:
    try:
        return os.fsdecode(os.fsencode(value))
    except (TypeError, UnicodeError):
        raise build_argument_error(name, value, "a path") from None


def convert_list(name: str, values: Iterable[_Item]) -> list[_Item]:
    if isinstance(values, str) or not isinstance(values, Iterable):
        raise build_argument_error(name, values, "a list or another iterable")
    return list(values)
