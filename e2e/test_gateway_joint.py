"""A joint account pays only what two of its three signers have seen and approved."""

import json
import os
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
from conftest import EXECUTABLE, TIMEOUT_SECONDS, Devnet

TOKEN = "token-of-the-joint-test"
LIMITED_TOKEN = "limited-token-of-the-joint-test"
HEADERS = {"Authorization": f"Bearer {TOKEN}", "Content-Type": "application/json"}
STARTING_BALANCE = 500_000


@contextmanager
def start_command(directory: Path, *arguments: str) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(
        [EXECUTABLE, *arguments],
        cwd=directory,
        env=os.environ | {"TOVANA_PASSPHRASE": "correct horse"},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as process:
        try:
            yield process
        finally:
            process.kill()


@dataclass
class Company:
    directory: Path
    devnet: Devnet
    url: str

    def call(self, method: str, path: str, body: Any = None) -> Any:
        """Repeats the request while the server fails, which an overloaded machine can cause."""
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.url + path, data, HEADERS, method=method)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            try:
                return json.load(urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS))
            except urllib.error.HTTPError as response:
                if response.code < 500 or time.monotonic() > deadline:
                    return json.load(response)
            time.sleep(0.1)

    @contextmanager
    def start_signer(
        self, index: int, verb: str, payment_id: str, answer: str = "yes", url: str | None = None
    ) -> Iterator[subprocess.Popen[str]]:
        options = [f"--share=share-{index}", f"--gateway={url or self.url}", "--token-file=tokens"]
        options.append(f"--network={self.devnet.directory}/network.toml")
        with start_command(self.directory, "joint", verb, payment_id, *options) as process:
            assert process.stdin is not None
            print(answer, file=process.stdin, flush=True)
            yield process

    def sign_together(self, indexes: list[int], verb: str, payment_ids: list[str]) -> str:
        """Returns all that the commands have shown."""
        with ExitStack() as stack:
            signers = [
                stack.enter_context(self.start_signer(index, verb, payment_id))
                for payment_id in payment_ids
                for index in indexes
            ]
            outputs = [signer.communicate(timeout=TIMEOUT_SECONDS) for signer in signers]
            assert all(signer.returncode == 0 for signer in signers), outputs
            return "".join(output for output, _ in outputs)


@pytest.fixture
def company(devnet: Devnet, tmp_path: Path) -> Iterator[Company]:
    with ExitStack() as stack:
        commands = [
            f"joint create --index={index} --share=share-{index} --exchange=ceremony".split()
            for index in (1, 2, 3)
        ]
        signers = [stack.enter_context(start_command(tmp_path, *it)) for it in commands]
        outputs = [signer.communicate(timeout=TIMEOUT_SECONDS)[0] for signer in signers]
    (address_line, _), *others = {tuple(output.splitlines()[-3:-1]) for output in outputs}
    assert others == []
    devnet.run_wallet("--timeout=5m", "send", address_line.split()[1], str(STARTING_BALANCE))
    (tmp_path / "tokens").write_text(f"{TOKEN}\n{LIMITED_TOKEN} max_amount=0")
    options = "--listen=127.0.0.1:0 --token-file=tokens --joint-account=ceremony/account-2.json"
    command = [EXECUTABLE, "gateway", f"--wallet={devnet.directory}/wallet", *options.split()]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            yield Company(tmp_path, devnet, process.stdout.readline().split()[-1])
        finally:
            process.terminate()


@contextmanager
def start_proxy(url: str, change_answer: Callable[[str, bytes], bytes]) -> Iterator[str]:
    """Stands for a dishonest gateway. `change_answer` takes the method and the body."""

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            data = self.rfile.read(int(self.headers["Content-Length"] or 0)) or None
            body = urllib.request.urlopen(urllib.request.Request(url + self.path, data, HEADERS))
            self.send_response(200)
            self.end_headers()
            self.wfile.write(change_answer(self.command, body.read()))

        do_GET = do_POST = forward_request

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def understate_amount(method: str, body: bytes) -> bytes:
    return body.replace(b":9000", b":1") if method == "GET" else body


def test_each_kind_of_payment_needs_two_signers_who_have_seen_its_terms(company: Company) -> None:
    recipient = company.devnet.run_wallet("address")["address"]
    destination = company.call("GET", "/v1/account")["base_address"]
    for path, body in {
        "payments/mistake": {"recipient": recipient, "amount": 9_000},
        "payments/float": {"recipient": recipient, "amount": 7_000, "reference": "a\x1b[2Kb"},
        "batches/wages": {"rows": [{"recipient": recipient, "amount": 40}] * 3},
        "withdrawals/cash": {"destination": destination, "amount": 30_000, "fee": 2_000},
        "withdrawals/exit": {"destination": destination, "amount": 20_000, "is_forced": True},
    }.items():
        assert company.call("PUT", f"/v1/{path}", body)["state"] == "open"
    assert company.call("PUT", "/v1/links/gift", {"amount": 5})["code"] == "invalid_operation"

    # The first signer approves throughout. One other declines, and one is shown false terms.
    with company.start_signer(1, "approve", "mistake") as first:
        assert first.stdout is not None and any("1 of 2" in line for line in first.stdout)
        with company.start_signer(2, "approve", "mistake", answer="") as second:
            assert "nothing was signed" in second.communicate(timeout=TIMEOUT_SECONDS)[1]
        with (
            start_proxy(company.url, understate_amount) as url,
            company.start_signer(3, "approve", "mistake", url=url) as third,
        ):
            shown, error = third.communicate(timeout=TIMEOUT_SECONDS)
            assert "Total: 1." in shown and "refused to sign" in error
        assert company.call("GET", "/v1/payments/mistake")["state"] == "open"
        company.sign_together([2, 3], "reject", ["mistake"])
        assert first.wait(TIMEOUT_SECONDS) == 1

    shown = company.sign_together([1, 3], "approve", ["float", "wages", "cash", "exit"])
    assert f'7000 to {recipient}, reference "a\\u{{1b}}[2Kb"' in shown
    assert f"30000 to {destination}" in shown and "earns up to 2000" in shown
    genesis = company.devnet.network["genesis"]
    fees = 5 * company.devnet.get_transfer_fee() + 5 * genesis["era_2"]["fees"]["record_fee"]
    fees += 2_000 + genesis["parameters"]["min_withdrawal_fee"]
    # A proof may be a few seconds old.
    expected, deadline = STARTING_BALANCE - 57_120 - fees, time.monotonic() + TIMEOUT_SECONDS
    while (balance := company.call("GET", "/v1/account")["balance"]) > expected:
        assert time.monotonic() < deadline, balance
        time.sleep(0.1)
    assert balance == expected


def test_joint_gateway_gives_out_no_address_of_its_own_seed(company: Company) -> None:
    for method in ("PUT", "GET"):
        assert company.call(method, "/v1/customers/acme").get("code") == "invalid_operation"


def test_rejection_by_one_signer_leaves_the_payment_payable(company: Company) -> None:
    order = {"recipient": company.devnet.run_wallet("address")["address"], "amount": 5}
    for payment_id in ("rejected", "cancelled"):
        company.call("PUT", f"/v1/payments/{payment_id}", order)
    with company.start_signer(3, "reject", "rejected") as signer:
        assert signer.stdout is not None and any("1 of 2" in line for line in signer.stdout)
    # A token with a limit poses as two signers.
    exchange = {"signer_index": 1, "is_cancellation": True, "commitment": "00"}
    headers = HEADERS | {"Authorization": f"Bearer {LIMITED_TOKEN}"}
    with pytest.raises(urllib.error.HTTPError, match="403"):
        for index in (1, 2, 1, 2):
            data = json.dumps(exchange | {"signer_index": index}).encode()
            url = f"{company.url}/v1/approvals/rejected"
            urllib.request.urlopen(urllib.request.Request(url, data, headers))
    assert not company.call("GET", "/v1/payments/rejected")["is_cancelling"]
    company.sign_together([1, 2], "approve", ["rejected"])

    company.call("POST", "/v1/payments/cancelled/cancel")
    with company.start_signer(1, "approve", "cancelled") as signer:
        assert "is being cancelled" in signer.communicate(timeout=TIMEOUT_SECONDS)[1]


def test_signers_are_shown_the_stored_fee_and_refuse_an_unpayable_connector(
    company: Company,
) -> None:
    destination = company.call("GET", "/v1/account")["base_address"]
    for payment_id in ("january", "february"):
        order = {"destination": destination, "amount": 30_000}
        company.call("PUT", f"/v1/withdrawals/{payment_id}", order)
    withdrawals: list[Any] = []
    changes: dict[str, Any] = {}

    def change_withdrawal(_: str, body: bytes) -> bytes:
        answer = json.loads(body)
        if request := answer.get("request"):
            withdrawal = request["action"]["pay"]["kind"]["withdraw"]
            withdrawals.append(withdrawal.copy())
            withdrawal |= changes
        return json.dumps(answer).encode()

    @contextmanager
    def start_signers(payment_id: str) -> Iterator[subprocess.Popen[str]]:
        with (
            start_proxy(company.url, change_withdrawal) as url,
            company.start_signer(1, "approve", payment_id, url=url) as signer,
            company.start_signer(2, "approve", payment_id, url=url),
        ):
            yield signer

    with start_signers("january") as signer:
        assert signer.wait(TIMEOUT_SECONDS) == 0
    paid = withdrawals[-1]

    changes = {"connector_signature": "00" * 64}
    with start_signers("february") as signer:
        assert "refused to sign" in signer.communicate(timeout=TIMEOUT_SECONDS)[1]
    proposal = company.call("GET", "/v1/approvals/february")
    assert proposal["order"]["withdrawal"]["fee"] == withdrawals[-1]["fee"]

    changes = {name: paid[name] for name in ("connector", "connector_signature")}
    with start_signers("february") as signer:
        timer = threading.Timer(TIMEOUT_SECONDS, signer.kill)
        timer.daemon = True
        timer.start()
        assert signer.stdout is not None and any("unspent output" in it for it in signer.stdout)
    assert "nonce" not in company.call("GET", "/v1/withdrawals/february")
