"""The signed and hashed formats. Values are the API's JSON objects."""

import hashlib
import itertools
import secrets
from enum import IntEnum
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from ed25519_zebra import ed_verify

from . import encoding
from .encoding import decode_address

Json = dict[str, Any]

MAX_COMMITTEE_SIZE = 64
MAX_CUSTODY_SIGNATURES = 80
_TAKEOVER_VIEW = 0
_FIELD_PRIME = 2**255 - 19
_CURVE_D = -121665 * pow(121666, -1, _FIELD_PRIME)


class Domain(IntEnum):
    OPERATION = 0
    MERKLE_NODE = 1
    SEGMENT = 2
    HEADER = 3
    COMMITTEE = 5
    ACTION = 8
    IDEMPOTENCY_KEY = 104


class VerificationError(Exception):
    """A node's answer does not prove what it claims."""


def get_address(key: Ed25519PrivateKey) -> str:
    return encoding.encode_address(key.public_key().public_bytes_raw())


def sign_transfer(
    network_id: bytes, key: Ed25519PrivateKey, nonce: int, recipient: str, amount: int
) -> Json:
    """Returns the body of POST /v1/operations."""
    return _sign_action(network_id, key, nonce, _build_transfer(recipient, amount))


def sign_payment(
    network_id: bytes,
    key: Ed25519PrivateKey,
    nonce: int,
    recipient: str,
    amount: int,
    *,
    reference: str = "",
    idempotency_key: str | None = None,
) -> Json:
    """Like `sign_transfer`, for era 2. Equal payments are distinct unless they share a key."""
    identity: Json = {"salt": secrets.token_hex(16)}
    if idempotency_key is not None:
        text = idempotency_key.encode()
        digest = _compute_digest(Domain.IDEMPOTENCY_KEY, b"\x00" + encoding.U32(len(text)) + text)
        identity = {"key": {"key": digest.hex(), "previous": bytes(32).hex()}}
    kind = _build_transfer(recipient, amount)
    payment = {"identity": identity, "reference": reference, "kind": kind}
    return _sign_action(network_id, key, nonce, {"pay": payment})


def _build_transfer(recipient: str, amount: int) -> Json:
    recipient = recipient.lower() if recipient.isupper() else recipient
    _check_recipient(recipient)
    return {"transfer": {"recipient": recipient, "amount": amount}}


def _sign_action(network_id: bytes, key: Ed25519PrivateKey, nonce: int, action: Json) -> Json:
    signed: Json = {
        "version": "v1",
        "network_prefix": network_id[:4].hex(),
        "sender": get_address(key),
        "nonce": nonce,
        "action": action,
    }
    body = (
        decode_address(signed["sender"]) + encoding.U64(nonce) + encoding.ACTION(signed["action"])
    )
    digest = _compute_digest(Domain.ACTION, encoding.VERSION("v1") + network_id + body)
    return {"signed": signed | {"signature": key.sign(b"\x06tovana" + digest).hex()}}


def compute_operation_id(operation: Json) -> bytes:
    return _compute_digest(Domain.OPERATION, encoding.OPERATION(operation))


def verify_inclusion(receipt: Json) -> None:
    """Checks that the log under the receipt's header holds the receipt's operation."""
    header = receipt["certified_header"]["header"]
    segment_proof = receipt["proof"]["segment_proof"]
    log_root, _ = _compute_roots(segment_proof, _compute_segment_digest(receipt))
    if (log_root.hex(), segment_proof["leaf_count"]) != (
        header["log_root"],
        header["segment_count"],
    ):
        raise VerificationError(f"the proof does not lead to log_root {header['log_root']}")


def _compute_segment_digest(receipt: Json) -> bytes:
    proof = receipt["proof"]["operation_proof"]
    root, _ = _compute_roots(proof, compute_operation_id(receipt["operation"]))
    return _compute_digest(Domain.SEGMENT, b"\x01" + encoding.U32(proof["leaf_count"]) + root)


def verify_custody(
    network_id: bytes, committee: list[bytes], watchers: list[bytes], receipt: Json, custody: Json
) -> None:
    """Checks that all `watchers`, or a quorum of `committee`, hold the verified receipt's log."""
    logs = custody["logs"]
    count = max(len(logs), sum(len(log["signatures"]) for log in logs))
    if count > MAX_CUSTODY_SIGNATURES:
        raise VerificationError(f"the custody has {count} logs or signatures")
    segment, receipt_proof = _compute_segment_digest(receipt), receipt["proof"]["segment_proof"]
    expected = receipt_proof["leaf_index"], _compute_roots(receipt_proof, segment)[1]
    signatures: dict[bytes, tuple[bytes, bytes]] = {}
    for log in logs:
        proof = log["segment_proof"]
        log_root, prefix_root = _compute_roots(proof, segment)
        if (proof["leaf_index"], prefix_root) != expected:
            raise VerificationError(f"the custody's log {log_root.hex()} is not the receipt's")
        message = build_custody_message(network_id, proof["leaf_count"], log_root)
        for signer, signature in log["signatures"]:
            signatures[decode_address(signer)] = encoding.SIGNATURE(signature), message
    signers = watchers
    if not watchers or any(watcher not in signatures for watcher in watchers):
        quorum = _compute_quorum(committee)
        signers = [operator for operator in committee if operator in signatures][:quorum]
        if len(signers) < quorum:
            raise VerificationError(
                f"the custody has neither every watcher nor {quorum} operators, but {len(signers)}"
            )
    for key in signers:
        if not ed_verify(*signatures[key], key):
            address = encoding.encode_address(key)
            raise VerificationError(f"the custody signature of {address} is invalid")


def build_custody_message(network_id: bytes, segment_count: int, log_root: bytes) -> bytes:
    return b"tovana/v1/custody/" + network_id + encoding.U64(segment_count) + log_root


def _compute_quorum(committee: list[bytes]) -> int:
    return len(committee) - (len(committee) - 1) // 3


def verify_certificate(network_id: bytes, committee: list[bytes], certified_header: Json) -> None:
    """Checks that a quorum of `committee`, which is sorted, voted for the header."""
    votes = certified_header["certificate"]["votes"]
    if not 1 <= len(committee) <= MAX_COMMITTEE_SIZE:
        raise VerificationError(f"the committee has {len(committee)} operators")
    quorum = _compute_quorum(committee)
    if len(votes) < quorum:
        raise VerificationError(f"the certificate has {len(votes)} votes; the quorum is {quorum}")
    if any(left[0] >= right[0] for left, right in itertools.pairwise(votes)):
        raise VerificationError("the committee indexes of the votes are not strictly ascending")
    message = build_vote_message(network_id, certified_header)
    for index, signature in votes:
        if index >= len(committee):
            raise VerificationError(f"the committee has no index {index}")
        # Consensus follows ZIP 215. OpenSSL would reject some votes that it has counted.
        if not ed_verify(encoding.SIGNATURE(signature), message, committee[index]):
            raise VerificationError(f"the vote at committee index {index} is invalid")


def build_vote_message(network_id: bytes, certified_header: Json) -> bytes:
    namespace = b"tovana/v1/" + network_id + b"_FINALIZE"
    message = _encode_varint(len(namespace)) + namespace
    for name in ("epoch", "view", "parent_view"):
        message += _encode_varint(certified_header["certificate"][name])
    return message + _compute_digest(Domain.HEADER, encoding.HEADER(certified_header["header"]))


def is_takeover(change: Json) -> bool:
    return bool(change["certified_header"]["certificate"]["view"] == _TAKEOVER_VIEW)


def verify_committee_change(
    network_id: bytes, committee: list[bytes], change: Json, *, accepts_takeovers: bool = False
) -> list[bytes]:
    """Returns the committee that `committee` named as its successor, or that took over from it."""
    successor = [decode_address(address) for address in change["next_committee"]]
    certificate = change["certified_header"]["certificate"]
    if accepts_takeovers and is_takeover(change):
        verify_certificate(network_id, successor, change["certified_header"])
        voters = {successor[index] for index, _ in certificate["votes"]}
        if len(voters.intersection(committee)) <= (len(committee) - 1) // 3:
            raise VerificationError("at most a third of the committee voted for the takeover")
    else:
        verify_certificate(network_id, committee, change["certified_header"])
    digest = _compute_digest(Domain.COMMITTEE, encoding.COMMITTEE(change["next_committee"]))
    if digest.hex() != change["certified_header"]["header"]["next_committee"]:
        raise VerificationError(f"the header does not name committee {digest.hex()}")
    return successor


def _check_recipient(address: str) -> None:
    """The ledger credits any 32 bytes, also those that nobody or anybody can spend from."""
    y = int.from_bytes(decode_address(address), "little") % 2**255
    x_squared = (y * y - 1) * pow(_CURVE_D * y * y + 1, -1, _FIELD_PRIME)
    # The three factors vanish at the points of order up to 2, of order 4 and of order 8.
    if x_squared * y * (x_squared + y * y) % _FIELD_PRIME == 0:
        raise ValueError(f"recipient {address} is a key of small order")
    if y >= _FIELD_PRIME or pow(x_squared, _FIELD_PRIME // 2, _FIELD_PRIME) != 1:
        raise ValueError(f"recipient {address} is not an Ed25519 public key")


def _compute_roots(proof: Json, leaf: bytes) -> tuple[bytes, bytes]:
    """Returns the root of the tree, and that of its prefix that ends with `leaf`."""
    index, last_index = proof["leaf_index"], proof["leaf_count"] - 1
    if not 0 <= index <= last_index < 2**64:
        raise VerificationError(f"leaf_index {index} is outside the tree")
    node, siblings = leaf, [encoding.BYTES_32(sibling) for sibling in reversed(proof["siblings"])]
    prefix = leaf
    while last_index > 0:
        if index % 2 == 1:
            prefix = _compute_digest(Domain.MERKLE_NODE, siblings[-1] + prefix)
            node = _compute_digest(Domain.MERKLE_NODE, siblings.pop() + node)
        elif index < last_index:
            node = _compute_digest(Domain.MERKLE_NODE, node + siblings.pop())
        index, last_index = index // 2, last_index // 2
    if siblings:
        raise VerificationError(f"the proof has {len(siblings)} siblings too many")
    return node, prefix


def _compute_digest(domain: Domain, data: bytes) -> bytes:
    return hashlib.sha256(bytes([domain]) + data).digest()


def _encode_varint(value: int) -> bytes:
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*encoded, value])
