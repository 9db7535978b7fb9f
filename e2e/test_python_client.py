"""The Python client shares no code with the nodes, so it also tests docs/api.md."""

import copy
import http.server
import json
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest
from conftest import Devnet
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from tovana_client import (
    ApiError,
    Client,
    VerificationError,
    compute_operation_id,
    encoding,
    get_address,
    sign_payment,
    sign_transfer,
)

RECIPIENT = get_address(Ed25519PrivateKey.from_private_bytes(bytes(32)))


@pytest.fixture
def client(devnet: Devnet, network_id: bytes) -> Client:
    return build_client(devnet, network_id)


def build_client(devnet: Devnet, network_id: bytes, watchers: Sequence[str] = ()) -> Client:
    members = devnet.network["genesis"]["members"]
    operators = [member["address"] for member in members if member["role"] == "operator"]
    api_url = devnet.list_nodes("operator")[0]["api_url"]
    return Client(api_url, network_id, operators, watchers=watchers)


@pytest.fixture
def key(devnet: Devnet, request: pytest.FixtureRequest) -> Ed25519PrivateKey:
    """The key of a new account with a balance of 1,000. RECIPIENT costs it no `record_fee`."""
    devnet.run_wallet("send", RECIPIENT, "1")
    key = Ed25519PrivateKey.from_private_bytes(request.node.name.encode()[-32:].ljust(32))
    devnet.run_wallet("send", get_address(key), "1000")
    return key


def list_mutations(value: Any) -> Iterator[Any]:
    """Yields copies of a JSON value that each differ from it in one number or hex string."""
    if isinstance(value, dict | list):
        for name in value if isinstance(value, dict) else range(len(value)):
            for child in list_mutations(value[name]):
                mutated = copy.copy(value)
                mutated[name] = child
                yield mutated
    elif isinstance(value, int):
        yield value + 1
    elif value != "v1":
        yield value[:-1] + ("2" if value[-1] == "0" else "0")


def test_transfer_is_paid_once(
    devnet: Devnet, client: Client, network_id: bytes, key: Ed25519PrivateKey
) -> None:
    transfer = sign_transfer(network_id, key, 0, RECIPIENT, 300)
    receipts = [client.submit_transfer(transfer) for _ in range(2)]
    assert [receipt["operation"] for receipt in receipts] == [transfer, transfer]
    account = client.get_account(get_address(key))
    assert (account["balance"], account["nonce"]) == (700 - devnet.get_transfer_fee(), 1)


@pytest.mark.parametrize("watchers", ["live", "stale", "none"])
def test_new_receipt_needs_its_unaltered_custody(
    devnet: Devnet, network_id: bytes, monkeypatch: pytest.MonkeyPatch, watchers: str
) -> None:
    live = [node["address"] for node in devnet.list_nodes("cosigning_watcher")]
    addresses = {"live": live, "stale": [*live, RECIPIENT], "none": []}[watchers]
    client = build_client(devnet, network_id, addresses)
    path = devnet.run_wallet("send", RECIPIENT, "1")["receipt_file"]
    transfer = json.loads(Path(path).read_text())["receipt"]["operation"]
    response = client._send_request("/v1/operations", transfer)

    def submit_with_response(body: Any) -> Any:
        monkeypatch.setattr(client, "_send_request", lambda *_: body)
        return client.submit_transfer(transfer)

    assert submit_with_response(response) == response["receipt"]
    first, *others = response["custody"]["logs"]
    incomplete = {"logs": [first | {"signatures": first["signatures"][1:]}, *others]}
    custodies: list[Any] = [None, {"logs": []}, incomplete, *list_mutations(response["custody"])]
    for body in [response["receipt"], *(response | {"custody": custody} for custody in custodies)]:
        with pytest.raises(VerificationError):
            submit_with_response(body)


def test_stale_node_does_not_give_a_payment_the_receipt_of_an_earlier_one(
    devnet: Devnet,
    client: Client,
    network_id: bytes,
    key: Ed25519PrivateKey,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    send_request, sender = client._send_request, get_address(key)
    stale_account = client.get_account(sender)
    monkeypatch.setattr(
        client,
        "_send_request",
        lambda path, body=None: stale_account if sender in path else send_request(path, body),
    )
    for _ in range(2):
        nonce = client.get_account(sender)["nonce"]
        client.submit_transfer(sign_transfer(network_id, key, nonce, RECIPIENT, 250))
    assert send_request(f"/v1/accounts/{sender}")["balance"] == 500 - 2 * devnet.get_transfer_fee()


def test_identifier_matches_the_wallet(
    devnet: Devnet, client: Client, network_id: bytes, key: Ed25519PrivateKey
) -> None:
    transfer = sign_transfer(network_id, key, 0, RECIPIENT, 1)
    client.submit_transfer(transfer)
    saved = devnet.run_wallet("receipt", compute_operation_id(transfer).hex())
    assert devnet.run_wallet("verify", saved["receipt_file"])["operation"] == transfer


def test_altered_receipt_is_rejected(
    client: Client, network_id: bytes, key: Ed25519PrivateKey
) -> None:
    receipt = client.submit_transfer(sign_transfer(network_id, key, 0, RECIPIENT, 1))
    mutations = list(list_mutations(receipt))
    assert len(mutations) > 30
    for mutated in mutations:
        with pytest.raises(VerificationError):
            client.verify_receipt(mutated)


def test_refusals_have_stable_codes(
    devnet: Devnet, client: Client, network_id: bytes, key: Ed25519PrivateKey
) -> None:
    client.submit_transfer(sign_transfer(network_id, key, 0, RECIPIENT, 1))
    forged = sign_transfer(network_id, key, 1, RECIPIENT, 1)
    forged["signed"]["action"]["transfer"]["amount"] = 2
    max_amount = 2**64 - 1 - devnet.get_transfer_fee()
    for code, transfer in {
        "nonce_used": sign_transfer(network_id, key, 0, RECIPIENT, 2),
        "nonce_too_high": sign_transfer(network_id, key, 2**64 - 1, RECIPIENT, 1),
        "insufficient_balance": sign_transfer(network_id, key, 1, RECIPIENT, max_amount),
        "invalid_amount": sign_transfer(network_id, key, 1, RECIPIENT, 0),
        "wrong_network": sign_transfer(bytes(32), key, 1, RECIPIENT, 1),
        "invalid_signature": forged,
        "malformed_request": {"signed": {}},
    }.items():
        with pytest.raises(ApiError) as refusal:
            client.submit_transfer(transfer)
        assert refusal.value.code == code
    # The sum of this amount and the fee overflows.
    with pytest.raises(ApiError) as refusal:
        client.submit_transfer(sign_transfer(network_id, key, 1, RECIPIENT, 2**64 - 1))
    assert refusal.value.code == "invalid_amount"
    assert client.get_account(get_address(key))["balance"] == 999 - devnet.get_transfer_fee()


@pytest.mark.parametrize(
    ("public_key", "reason"),
    [
        ("00" * 32, "small order"),
        ("01" + "00" * 31, "small order"),
        ("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a", "small order"),
        ("02" + "00" * 31, "not an Ed25519 public key"),
        ("f0" + "ff" * 31, "not an Ed25519 public key"),
    ],
)
def test_unsafe_recipient_is_refused(public_key: str, reason: str) -> None:
    recipient = encoding.encode_address(bytes.fromhex(public_key))
    with pytest.raises(ValueError, match=reason):
        sign_transfer(bytes(32), Ed25519PrivateKey.generate(), 0, recipient, 1)


@contextmanager
def serve_response(status: int, body: bytes, location: str = "") -> Iterator[str]:
    """Yields the URL of a server that gives every GET request this response."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(status)
            self.send_header("Location", location)
            self.end_headers()
            self.wfile.write(body)

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@pytest.mark.parametrize(
    ("status", "body"), [(502, b"<html>Bad Gateway</html>"), (200, b"\xff"), (500, b"[]")]
)
def test_response_from_a_gateway_is_an_api_error(status: int, body: bytes) -> None:
    with (
        serve_response(status, body) as url,
        pytest.raises(ApiError, match=f"HTTP status {status}") as error,
    ):
        Client(url, bytes(32), [RECIPIENT]).get_account(RECIPIENT)
    assert error.value.code == "unavailable"


def test_redirect_to_another_server_is_not_followed() -> None:
    account = {"address": RECIPIENT, "balance": 1, "nonce": 0, "height": 0}
    with (
        serve_response(200, json.dumps(account).encode()) as other_url,
        serve_response(302, b"", other_url) as url,
        pytest.raises(ApiError, match="HTTP status 302"),
    ):
        Client(url, bytes(32), [RECIPIENT]).get_account(RECIPIENT)


def test_payments_of_era_2_have_identities(
    devnet: Devnet, client: Client, network_id: bytes
) -> None:
    key = Ed25519PrivateKey.generate()
    funding = devnet.run_wallet("send", get_address(key), "1000", "--reference=año")
    receipt = json.loads(Path(funding["receipt_file"]).read_text())["receipt"]
    # The client's node has executed the transfer once it returns the receipt.
    client.submit_transfer(receipt["operation"])

    def submit_payment(nonce: int, text: str | None) -> None:
        payment = sign_payment(network_id, key, nonce, RECIPIENT, 5, idempotency_key=text)
        client.submit_transfer(payment)

    submit_payment(0, None)
    with pytest.raises(ApiError, match="nonce_used"):
        submit_payment(0, None)
    submit_payment(1, "invoice 7")
    with pytest.raises(ApiError, match="duplicate_payment"):
        submit_payment(2, "invoice 7")
