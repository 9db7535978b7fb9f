"""A joint account pays only what two of its three signers have seen and approved."""

import json
import os
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
from conftest import EXECUTABLE, TIMEOUT_SECONDS, Devnet

TOKEN = "token-of-the-joint-test"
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
    (tmp_path / "tokens").write_text(TOKEN)
    options = "--listen=127.0.0.1:0 --token-file=tokens --joint-account=ceremony/account-2.json"
    command = [EXECUTABLE, "gateway", f"--wallet={devnet.directory}/wallet", *options.split()]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            yield Company(tmp_path, devnet, process.stdout.readline().split()[-1])
        finally:
            process.terminate()


@contextmanager
def start_understating_proxy(url: str) -> Iterator[str]:
    """Stands for a dishonest gateway, which shows an amount of 1 in place of 9000."""

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            data = self.rfile.read(int(self.headers["Content-Length"] or 0)) or None
            body = urllib.request.urlopen(urllib.request.Request(url + self.path, data, HEADERS))
            self.send_response(200)
            self.end_headers()
            self.wfile.write(body.read() if data else body.read().replace(b":9000", b":1"))

        do_GET = do_POST = forward_request

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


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
            start_understating_proxy(company.url) as url,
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
