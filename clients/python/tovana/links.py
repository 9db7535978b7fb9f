"""Payment links and payment requests, as the engine describes them."""

import json
from dataclasses import dataclass, field
from typing import Literal

from . import _native
from ._arguments import check_text
from .client import Json
from .results import parse_error


@dataclass(frozen=True)
class Link:
    url: str = field(repr=False)
    """The secret. Whoever has it can collect `amount`."""
    address: str
    """The account that holds the funds. It identifies the link, and is no secret."""
    amount: int
    state: Literal["unfunded", "open", "collected", "cancelled"]
    recipient: str | None
    """The account that has collected the whole amount."""
    is_own: bool
    """Whether this wallet's account has created it, and so can cancel it."""


@dataclass(frozen=True)
class LinkTransfer:
    """The collection or the cancellation that has moved a link's funds to this wallet."""

    link: Link
    is_repeat: bool
    """Whether an earlier call made it. An agent pays cash only once."""


@dataclass(frozen=True)
class PaymentRequest:
    uri: str
    recipient: str
    amount: int | None
    """`None` if the payer chooses it."""
    reference: str
    idempotency_key: str | None
    """The key under which an account pays it once. A plain address has none."""


@dataclass(frozen=True)
class RequestPayment:
    sender: str
    amount: int
    operation_id: str


def parse_payment_request(uri: str) -> PaymentRequest:
    """Reads a `tovana:` URI, so that the payer sees its terms first. It needs no network."""
    check_text("uri", uri)
    return PaymentRequest(**json.loads(_native.parse_payment_request(uri)))


def render_qr_svg(text: str) -> str:
    """Returns the QR code of a request's URI or of a link's URL, as an SVG document."""
    check_text("text", text)
    return _native.render_qr_svg(text)


def parse_link(fields: Json) -> Link:
    url = fields.pop("link")
    return Link(url, **fields)


def parse_link_transfer(text: str) -> LinkTransfer:
    """Raises the report's error unless this wallet has the funds."""
    fields = json.loads(text)
    if (error := parse_error(fields)) is not None:
        raise error
    return LinkTransfer(parse_link(fields["status"]), fields["is_repeat"])
