"""The Rust encoder is tested against the same vectors."""

import json
from pathlib import Path

from tovana_client import encoding

VECTORS_PATH = Path(__file__).parents[1] / "crates/protocol/tests/fixtures/member-operations.jsonl"


def test_member_operations_match_their_vectors() -> None:
    operations, expected = zip(*map(json.loads, VECTORS_PATH.read_text().splitlines()), strict=True)
    assert tuple(encoding.OPERATION(operation).hex() for operation in operations) == expected
