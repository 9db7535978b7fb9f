"""A third of a committee can sign a takeover, so `tovana_client` also asks the watchers."""

import json
from contextlib import ExitStack
from typing import Any

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from test_python_client import serve_response
from tovana_client import Client, VerificationError, encoding, formats, get_address, sign_transfer

NETWORK_ID = bytes(32)
KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
SURVIVOR = get_address(KEY)
OPERATORS = [SURVIVOR, get_address(Ed25519PrivateKey.from_private_bytes(bytes([1] * 32)))]


def certify_header(height: int, view: int, log_root: bytes) -> Any:
    committee = formats._compute_digest(formats.Domain.COMMITTEE, encoding.COMMITTEE([SURVIVOR]))
    position = {"epoch": 0, "view": view, "parent_view": 0}
    header = {
        **position,
        **dict.fromkeys(["parent", "body_digest", "parent_state_root"], bytes(32).hex()),
        **dict.fromkeys(["timestamp_ms", "byte_count", "base_height"], 0),
        "version": "v1",
        "height": height,
        "leader": SURVIVOR,
        "segment_count": 1,
        "log_root": log_root.hex(),
        "next_committee": committee.hex(),
    }
    message = formats.build_vote_message(NETWORK_ID, {"header": header, "certificate": position})
    return {"header": header, "certificate": {**position, "votes": [[0, KEY.sign(message).hex()]]}}


def build_receipt() -> Any:
    operation = sign_transfer(NETWORK_ID, KEY, 0, OPERATORS[1], 1)
    summary = b"\x01" + encoding.U32(1) + formats.compute_operation_id(operation)
    proof = {"leaf_index": 0, "leaf_count": 1, "siblings": []}
    log_root = formats._compute_digest(formats.Domain.SEGMENT, summary)
    return {
        "version": "v1",
        "operation": operation,
        "proof": {"operation_proof": proof, "segment_proof": proof},
        "certified_header": certify_header(2, 1, log_root),
    }


@pytest.mark.parametrize("confirmations", [[], [True, False], [False, True], [True, True]])
def test_takeover_needs_every_watcher(confirmations: list[bool]) -> None:
    takeover = {"certified_header": certify_header(1, 0, bytes(32)), "next_committee": [SURVIVOR]}
    with ExitStack() as stack:
        api_url, *watcher_urls = (
            stack.enter_context(serve_response(200, json.dumps([takeover] * is_listed).encode()))
            for is_listed in [True, *confirmations]
        )
        client = Client(
            api_url, NETWORK_ID, OPERATORS, accepts_takeovers=True, watcher_urls=watcher_urls
        )
        if confirmations != [True, True]:
            stack.enter_context(pytest.raises(VerificationError, match="takeover at height 1"))
        client.verify_receipt(build_receipt())
