"""The gateway's tutorial runs as written, and its API answers as its OpenAPI document says."""

import datetime
import http.client
import json
import os
import random
import re
import signal
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import jsonschema
import openapi_spec_validator
import pytest
from conftest import EXECUTABLE, TIMEOUT_SECONDS, Devnet

TUTORIAL_PATH = Path(__file__).parents[1] / "docs/gateway-tutorial.md"
TOKEN, LIMITED_TOKEN, READING_TOKEN = (f"{name}-token-of-the-test" for name in ("a", "b", "c"))


@dataclass
class Gateway:
    url: str
    context: ssl.SSLContext
    document: Any = None
    called_operations: set[str] = field(default_factory=set)

    def open_url(self, method: str, path: str, body: Any = None, token: str = TOKEN) -> Any:
        """Repeats the request while the server fails, which an overloaded machine can cause."""
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.url + path, data, headers, method=method)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            try:
                return urllib.request.urlopen(
                    request, timeout=TIMEOUT_SECONDS, context=self.context
                )
            except urllib.error.HTTPError as response:
                if response.code < 500 or time.monotonic() > deadline:
                    return response
            time.sleep(0.1)

    def call(self, method: str, path: str, body: Any = None, token: str = TOKEN) -> Any:
        """Validates the request and the answer against the schemas of their route."""
        operation = next(
            item[method.lower()]
            for template, item in self.document["paths"].items()
            if re.fullmatch(re.sub(r"{\w+}", "[^/]+", template), path.split("?")[0])
        )
        self.called_operations.add(operation["operationId"])
        if body is not None:
            self.validate_value(body, operation["requestBody"])
        with self.open_url(method, path, body, token) as response:
            answer, name = json.load(response), "200" if response.status == 200 else "default"
        self.validate_value(answer, operation["responses"][name])
        return answer

    def validate_value(self, value: Any, description: Any) -> None:
        schema = description["content"]["application/json"]["schema"]
        jsonschema.validate(value, schema | {"components": self.document["components"]})

    def wait_for_field(self, path: str, name: str, expected: Any = None) -> Any:
        """Polls until the field has the `expected` value, or without one until it exists."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            answer = self.call("GET", path)
            if name in answer and expected in (None, answer[name]):
                return answer
            assert time.monotonic() < deadline, answer
            time.sleep(0.1)


@pytest.fixture
def gateway(devnet: Devnet, tmp_path: Path) -> Iterator[Gateway]:
    """A gateway with TLS, for a new wallet."""
    network = f"--network={devnet.directory}/network.toml"
    certificate = "req -x509 -newkey ed25519 -noenc -subj /CN=gateway -keyout key -out chain"
    for command in [
        ["openssl", *certificate.split(), "-addext", "subjectAltName=IP:127.0.0.1"],
        [EXECUTABLE, "wallet", "--wallet=wallet", "new", "--no-passphrase", network],
        [EXECUTABLE, "wallet", "--wallet=wallet", "faucet", "1100000"],
    ]:
        subprocess.run(command, cwd=tmp_path, stdin=subprocess.DEVNULL, check=True)
    (tmp_path / "tls").write_text((tmp_path / "chain").read_text() + (tmp_path / "key").read_text())
    (tmp_path / "tokens").write_text(
        f"{TOKEN}\n{LIMITED_TOKEN} max_amount=9000\n{READING_TOKEN} access=read\n"
    )
    options = "--wallet=wallet --listen=127.0.0.1:0 --token-file=tokens --tls-file=tls"
    command = [EXECUTABLE, "gateway", *options.split()]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            url = process.stdout.readline().split()[-1]
            gateway = Gateway(url, ssl.create_default_context(cafile=tmp_path / "chain"))
            gateway.document = json.load(gateway.open_url("GET", "/v1/openapi.json", token=""))
            yield gateway
        finally:
            process.terminate()


def get_date() -> str:
    return datetime.datetime.now(datetime.UTC).date().isoformat()


def test_tutorial_ends_with_a_pickup_and_a_reconciliation(devnet: Devnet, tmp_path: Path) -> None:
    script = "".join(re.findall(r"```sh\n(.*?)```", TUTORIAL_PATH.read_text(), re.DOTALL))
    # Another run on this machine may have the tutorial's ports.
    host = ".".join(["127", *(str(random.randrange(1, 255)) for _ in range(3))])
    (tmp_path / "devnet").symlink_to(devnet.directory)
    search_path = f"{Path(EXECUTABLE).parent}:{os.environ['PATH']}"
    with (
        open(tmp_path / "output", "w") as output,
        subprocess.Popen(
            ["bash", "-euo", "pipefail", "-c", script.replace("127.0.0.1", host)],
            cwd=tmp_path,
            env=os.environ | {"PATH": search_path, "no_proxy": "*"},
            stdin=subprocess.DEVNULL,
            stdout=output,
            start_new_session=True,
        ) as process,
    ):
        try:
            assert process.wait(3 * TIMEOUT_SECONDS) == 0
        finally:
            os.killpg(process.pid, signal.SIGKILL)

    events = [json.loads(line) for line in (tmp_path / "events.jsonl").read_text().splitlines()]
    data = {event["type"]: event["data"] for event in events}
    assert len({event["id"] for event in events}) == len(data) == 4
    assert data["incoming.received"].items() >= {"customer_id": "ana", "amount": 51_000}.items()
    assert data["link.paid"]["recipient"] == data["payment.paid"]["recipient"]
    command = [EXECUTABLE, "wallet", "--json", "--wallet", str(tmp_path / "agent"), "balance"]
    assert json.loads(subprocess.check_output(command))["balance"] == 50_500
    summary = json.loads((tmp_path / "output").read_text().splitlines()[-1])
    assert summary["unmatched_count"] == 0 and summary["proved_balance"] > 0


def test_each_route_matches_its_schema_and_each_entry_its_identifier(
    gateway: Gateway, devnet: Devnet
) -> None:
    openapi_spec_validator.validate(gateway.document)
    with pytest.raises((OSError, http.client.BadStatusLine)):
        urllib.request.urlopen(gateway.url.replace("https", "http") + "/health")
    first_date, account = get_date(), gateway.call("GET", "/v1/account")
    recipient = devnet.list_nodes("operator")[0]["address"]
    gateway.call("PUT", "/v1/deposits/float", {"amount": 1_000_000})
    gateway.wait_for_field("/v1/deposits/float?wait_seconds=5", "state", "paid")

    rows = [{"recipient": recipient, "amount": amount} for amount in (7, 8, 7)]
    gateway.call("PUT", "/v1/batches/wages", {"rows": rows})
    gateway.call("PUT", "/v1/payments/single", rows[0])
    withdrawal = {"destination": account["base_address"], "amount": 30_000}
    gateway.call("PUT", "/v1/withdrawals/cash", withdrawal)
    gateway.call("PUT", "/v1/withdrawals/exit", withdrawal | {"is_forced": True})
    customer = gateway.call("PUT", "/v1/customers/ana")
    assert gateway.call("GET", "/v1/customers/ana") == customer
    assert gateway.call("GET", "/v1/customers")["items"] == [customer]
    devnet.run_wallet("--timeout=5m", "send", customer["address"], "4000")

    gateway.call("PUT", "/v1/links/pickup", {"amount": 6_000})
    assert "tovlink1" in gateway.wait_for_field("/v1/links/pickup", "link")["link"]
    for method, body, token in [
        ("GET", None, READING_TOKEN),
        ("GET", None, LIMITED_TOKEN),
        ("PUT", {"amount": 6_000}, LIMITED_TOKEN),
    ]:
        link = gateway.call(method, "/v1/links/pickup", body, token)
        assert link["state"] == "open" and "link" not in link

    gateway.call("POST", "/v1/links/pickup/cancel")
    gateway.call("POST", "/v1/payments/unsent/cancel")
    for path in ["links/pickup", "payments/unsent"]:
        assert gateway.wait_for_field(f"/v1/{path}", "state", "failed")["error"]["code"] == (
            "cancelled"
        )
    for path in [
        "deposits/float",
        "batches/wages",
        "payments/single",
        "withdrawals/cash",
        "withdrawals/exit",
    ]:
        payment = gateway.wait_for_field(f"/v1/{path}?wait_seconds=5", "state", "paid")
        assert gateway.call("POST", f"/v1/{path}/cancel") == payment
        payment.pop("rows", None)
        assert payment in gateway.call("GET", f"/v1/{path.split('/')[0]}?state=paid")["items"]
    assert gateway.call("GET", "/v1/links?state=open")["items"] == []
    assert (
        gateway.call("PUT", "/v1/batches/wages", {"rows": sorted(rows, key=str)})["state"] == "paid"
    )
    assert (
        gateway.call("PUT", "/v1/links/single", {"amount": 7})["code"] == "idempotency_key_reused"
    )

    # The statement lists a Payout and a sweep a little after the payments have ended.
    expected: set[tuple[str, str, int | None]] = {
        ("deposit", "float", None),
        ("payout", "cash", None),
        ("payout", "exit", None),
    }
    expected |= {("transfer", name, None) for name in ("single", "pickup", "unsent", "ana")}
    expected |= {("transfer", "wages", index) for index in range(3)}
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        paths = [f"/v1/reconciliations/{date}" for date in sorted({first_date, get_date()})]
        entries = [it for path in paths for it in gateway.call("GET", f"{path}/entries")["items"]]
        found = {
            (it["kind"], it["payment_id"] or it["customer_id"], it["row_index"]) for it in entries
        }
        if found >= expected:
            break
        assert time.monotonic() < deadline, entries
        time.sleep(0.5)
    assert [entry for entry in entries if entry["is_unmatched"]] == []
    balance = sum(entry["credit"] - entry["debit"] - entry["fee"] for entry in entries)
    summary = gateway.wait_for_field(paths[-1], "proved_balance", balance)
    change = summary["credit_total"] - summary["debit_total"] - summary["fee_total"]
    assert summary["opening_balance"] + change == summary["closing_balance"] == balance

    page = gateway.call("GET", "/v1/events?limit=3")
    events = (
        page["items"] + gateway.call("GET", f"/v1/events?cursor={page['next_cursor']}")["items"]
    )
    assert sorted(event["type"] for event in events) == [
        "batch.paid",
        "deposit.paid",
        "incoming.received",
        "link.failed",
        "payment.failed",
        "payment.paid",
        "withdrawal.paid",
        "withdrawal.paid",
    ]
    assert gateway.call("POST", "/v1/events/replay", {"cursor": 0})["code"] == "invalid_operation"
    exchange = {"signer_index": 1, "is_cancellation": False, "commitment": "00"}
    assert gateway.call("POST", "/v1/approvals/single", exchange)["code"] == "invalid_operation"
    assert gateway.call("GET", "/v1/approvals/single")["code"] == "invalid_operation"
    metrics = gateway.open_url("GET", "/metrics", token=READING_TOKEN).read().decode()
    assert 'tovana_gateway_payments_total{kind="batch",state="paid"} 1\n' in metrics
    operations = [it for item in gateway.document["paths"].values() for it in item.values()]
    assert gateway.called_operations == {operation["operationId"] for operation in operations}
