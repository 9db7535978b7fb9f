"""The Borsh encodings of the API's JSON objects.

Each encoder accepts only the spelling that nodes write, and raises ValueError for any other. So a
JSON value that encodes says exactly what its bytes say.
"""

from collections.abc import Callable
from typing import Any

from bech32m import codecs

Encoder = Callable[[Any], bytes]

ADDRESS_PREFIX = "tov"


def encode_address(public_key: bytes) -> str:
    groups = codecs.convertbits(public_key, 8, 5)
    return codecs.bech32_encode(ADDRESS_PREFIX, bytes(groups), codecs.Encoding.BECH32M)


def decode_address(address: str) -> bytes:
    expected = "a lowercase Bech32m key with the prefix tov1"
    _require(isinstance(address, str), address, expected)
    try:
        public_key = bytes(codecs.convertbits(bytes(codecs.bech32_decode(address)[1]), 5, 8, False))
    except codecs.DecodeError:
        public_key = b""
    _require(len(public_key) == 32 and encode_address(public_key) == address, address, expected)
    return public_key


def _require(is_valid: bool, value: object, expected: str) -> None:
    if not is_valid:
        raise ValueError(f"expected {expected}, not {value!r:.80}")


def _define_integer(byte_count: int) -> Encoder:
    def encode(value: Any) -> bytes:
        is_valid = type(value) is int and 0 <= value < 256**byte_count
        _require(is_valid, value, f"an unsigned {8 * byte_count}-bit integer")
        return int.to_bytes(value, byte_count, "little")

    return encode


def _define_hex(byte_count: int) -> Encoder:
    def encode(value: Any) -> bytes:
        is_valid = isinstance(value, str) and len(value) == 2 * byte_count
        is_valid = is_valid and set(value) <= set("0123456789abcdef")
        _require(is_valid, value, f"{2 * byte_count} lowercase hex digits")
        return bytes.fromhex(value)

    return encode


def _define_struct(**fields: Encoder) -> Encoder:
    def encode(value: Any) -> bytes:
        is_valid = isinstance(value, dict) and value.keys() == fields.keys()
        _require(is_valid, value, f"an object with the fields {', '.join(fields)}")
        encoded = bytearray()
        for name, encode_field in fields.items():
            try:
                encoded += encode_field(value[name])
            except ValueError as error:
                raise ValueError(f"{name}: {error}") from None
        return bytes(encoded)

    return encode


def _define_enum(**variants: Encoder | None) -> Encoder:
    """A variant without content is its name. Any other is an object with that one field."""

    def encode(value: Any) -> bytes:
        for index, (name, encode_content) in enumerate(variants.items()):
            if encode_content is None and value == name:
                return bytes([index])
            if encode_content and isinstance(value, dict) and value.keys() == {name}:
                return bytes([index]) + encode_content(value[name])
        raise ValueError(f"expected one of {', '.join(variants)}, not {value!r:.80}")

    return encode


def _define_list(encode_item: Encoder) -> Encoder:
    def encode(value: Any) -> bytes:
        _require(isinstance(value, list), value, "a list")
        return U32(len(value)) + b"".join(map(encode_item, value))

    return encode


def _define_pair(encode_first: Encoder, encode_second: Encoder) -> Encoder:
    def encode(value: Any) -> bytes:
        _require(isinstance(value, list) and len(value) == 2, value, "a list of two values")
        return encode_first(value[0]) + encode_second(value[1])

    return encode


def _encode_text(value: Any) -> bytes:
    _require(isinstance(value, str), value, "a string")
    encoded = str.encode(value)
    return U32(len(encoded)) + encoded


def _encode_bytes(value: Any) -> bytes:
    _require(isinstance(value, str), value, "a string")
    return U32(len(value) // 2) + _define_hex(len(value) // 2)(value)


U8, U32, U64 = map(_define_integer, (1, 4, 8))
BYTES_32, SIGNATURE = map(_define_hex, (32, 64))
VERSION = _define_enum(v1=None)

_MERKLE_PROOF = _define_struct(leaf_index=U64, leaf_count=U64, siblings=_define_list(BYTES_32))
_OUTPOINT = _define_struct(txid=lambda txid: BYTES_32(txid)[::-1], vout=U32)
_SIGNATURES = _define_list(_define_pair(decode_address, SIGNATURE))
_ENDPOINT = _define_struct(
    url=_encode_text,
    consensus_address=lambda text: b"\x00" if text is None else b"\x01" + _encode_text(text),
)
_MEMBER = _define_struct(
    address=decode_address,
    role=_define_enum(operator=None, cosigning_watcher=None),
    musig_key=_define_hex(33),
    claim_key=BYTES_32,
    payout_key=BYTES_32,
    claim_root=_OUTPOINT,
)
_VAULT_CERTIFICATE = _define_struct(
    vault=_define_struct(
        index=U32,
        outpoint=_OUTPOINT,
        key=BYTES_32,
        amount=U64,
        recipient=decode_address,
        purpose=_define_enum(balance=None, stake=None, allocation=None, sweep=None),
    ),
    proof=_MERKLE_PROOF,
    statement=_define_struct(
        version=VERSION,
        base_height=U32,
        signer_set=BYTES_32,
        vault_root=BYTES_32,
        graph_digest=BYTES_32,
    ),
    signatures=_SIGNATURES,
)
_TRANSFER = _define_struct(recipient=decode_address, amount=U64)
_WITHDRAWAL = _define_struct(
    destination=BYTES_32,
    amount=U64,
    fee=U64,
    connector=_define_struct(outpoint=_OUTPOINT, key=BYTES_32, amount=U64),
    connector_deadline=U32,
    connector_signature=SIGNATURE,
)
_APPLICATION = _define_struct(member=_MEMBER, endpoint=_ENDPOINT, approvals=_SIGNATURES)
ACTION = _define_enum(
    transfer=_TRANSFER,
    withdraw=_WITHDRAWAL,
    redeem=_define_struct(vault_indexes=_define_list(U32)),
    join=_APPLICATION,
    leave=None,
    release_stake=None,
    bond_watcher=_define_struct(endpoint=_ENDPOINT),
    announce=_define_struct(endpoint=_ENDPOINT),
    join_with_proof=_define_struct(
        application=_APPLICATION,
        key_proof=SIGNATURE,
        root_proof=_define_struct(transaction=_encode_bytes, signature=SIGNATURE),
    ),
    pay=_define_struct(
        identity=_define_enum(
            salt=_define_hex(16),
            key=_define_struct(key=BYTES_32, previous=BYTES_32),
            locked=_define_struct(key=BYTES_32, lock=BYTES_32, owner=BYTES_32),
        ),
        reference=_encode_text,
        kind=_define_enum(transfer=_TRANSFER, withdraw=_WITHDRAWAL),
    ),
)
_POSITION = _define_struct(height=U32, index=U32)
_PROPOSAL = _define_struct(parent_view=U64, header_digest=BYTES_32)
_VOTE = _define_pair(_define_enum(notarize=_PROPOSAL, nullify=None, finalize=_PROPOSAL), SIGNATURE)
_SIGNED_ACTION = _define_struct(
    version=VERSION,
    network_prefix=_define_hex(4),
    sender=decode_address,
    nonce=U64,
    action=ACTION,
    signature=SIGNATURE,
)
OPERATION = _define_enum(
    signed=_SIGNED_ACTION,
    register_vault=_VAULT_CERTIFICATE,
    prove_connector=_define_struct(sender=decode_address, nonce=U64, position=_POSITION),
    heartbeat=_define_struct(watcher=decode_address, height=U32, signature=SIGNATURE),
    report_equivocation=_define_list(
        _define_struct(
            operator=decode_address, epoch=U64, view=U64, votes=_define_pair(_VOTE, _VOTE)
        )
    ),
    cancel_registration=_define_struct(
        vault_index=U32, deposit=_encode_bytes, input=_OUTPOINT, position=_POSITION
    ),
    redeem_amount=_define_struct(
        claimant=decode_address,
        redeem=_define_struct(
            counter=U64, amount=U64, vault_indexes=_define_list(U32), min_substitute_amount=U64
        ),
        signature=SIGNATURE,
    ),
    skip_action=_SIGNED_ACTION,
)
HEADER = _define_struct(
    version=VERSION,
    height=U64,
    parent=BYTES_32,
    epoch=U64,
    view=U64,
    parent_view=U64,
    leader=decode_address,
    timestamp_ms=U64,
    body_digest=BYTES_32,
    segment_count=U64,
    byte_count=U64,
    log_root=BYTES_32,
    base_height=U32,
    parent_state_root=BYTES_32,
    next_committee=BYTES_32,
)
_CERTIFIED_HEADER = _define_struct(
    header=HEADER,
    certificate=_define_struct(
        epoch=U64, view=U64, parent_view=U64, votes=_define_list(_define_pair(U8, SIGNATURE))
    ),
)
RECEIPT = _define_struct(
    version=VERSION,
    operation=OPERATION,
    proof=_define_struct(operation_proof=_MERKLE_PROOF, segment_proof=_MERKLE_PROOF),
    certified_header=_CERTIFIED_HEADER,
)
CUSTODY = _define_struct(
    logs=_define_list(_define_struct(segment_proof=_MERKLE_PROOF, signatures=_SIGNATURES))
)
COMMITTEE = _define_list(decode_address)
COMMITTEE_CHANGES = _define_list(
    _define_struct(certified_header=_CERTIFIED_HEADER, next_committee=COMMITTEE)
)
