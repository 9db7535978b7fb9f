"""Times each wallet command and API route on a new devnet, and prints a Markdown table.

TOVANA_EXECUTABLE=target/release/tovana python e2e/time_interfaces.py ACCOUNT_COUNT ROW_COUNT
"""

import json
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from conftest import Devnet, start_devnet
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from tovana_client import get_address

REPEAT_COUNT = 5
PAYROLL_COUNT = 3


def print_time(name: str, action: Callable[[], object], repeat_count: int = REPEAT_COUNT) -> None:
    durations = []
    for _ in range(repeat_count):
        start = time.perf_counter()
        action()
        durations.append(time.perf_counter() - start)
    print(f"| `{name}` | {1000 * statistics.median(durations):,.1f} |", flush=True)


def generate_address() -> str:
    return get_address(Ed25519PrivateKey.generate())


def write_payroll(path: Path, recipients: list[str]) -> str:
    path.write_text("recipient,amount\n" + "".join(f"{address},1\n" for address in recipients))
    return str(path)


def read_payments(devnet: Devnet, address: str, payment_count: int) -> None:
    command = devnet.build_wallet_command("watch", address, "--after=0")
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        for _ in range(payment_count):
            process.stdout.readline()
        process.terminate()


def time_wallet(devnet: Devnet, row_count: int) -> Any:
    """Returns one payment to an address that has received `row_count` others."""
    run_wallet, merchant = devnet.run_wallet, generate_address()
    merchant_file = write_payroll(devnet.directory / "a.csv", [merchant] * row_count)
    run_wallet("send", "--file", merchant_file, "--name=merchant")
    recipients = [generate_address() for _ in range(row_count)]
    payroll = ["send", "--file", write_payroll(devnet.directory / "b.csv", recipients)]
    names = iter(range(PAYROLL_COUNT))
    print_time("send --file", lambda: run_wallet(*payroll, f"--name={next(names)}"), PAYROLL_COUNT)
    payment = run_wallet("send", merchant, "1")
    commands = {
        "send --file, already paid": [*payroll, "--name=0"],
        "send": ["send", merchant, "1"],
        "address": ["address"],
        "balance": ["balance"],
        "resume": ["resume"],
        "refresh": ["refresh"],
        "history": ["history"],
        "history --limit ROWS": ["history", merchant, f"--limit={row_count}"],
        "receipt": ["receipt", payment["id"], f"--output={devnet.directory / 'receipt.json'}"],
        "verify": ["verify", payment["receipt_file"]],
    }
    for name, arguments in commands.items():
        print_time(name, partial(run_wallet, *arguments))
    print_time("watch --after 0", partial(read_payments, devnet, merchant, row_count), 1)
    print_time("withdraw", partial(run_wallet, "withdraw", "50000"), 3)
    print_time("deposit", partial(run_wallet, "deposit", "10000"), 3)
    return payment


def time_routes(devnet: Devnet, payment: Any) -> None:
    def fetch_body(path: str, body: Any = None) -> Any:
        data = body and json.dumps(body).encode()
        url = devnet.list_nodes("operator")[0]["api_url"] + path
        request = urllib.request.Request(url, data, {"Content-Type": "application/json"})
        with urllib.request.urlopen(request) as response:
            return response.read()

    address = devnet.run_wallet("address")["address"]
    values = {"address": address, "id": payment["id"], "nonce": payment["nonce"], "vault_index": 0}
    paths = json.loads(fetch_body("/v1/openapi.json"))["paths"]
    for path in [*paths, "/v1/accounts/{address}/history?limit=500"]:
        is_timed = not any(word in path for word in ["payments", "withdrawals", "txid"])
        if is_timed and "get" in paths[path.split("?")[0]]:
            print_time(f"GET {path}", partial(fetch_body, path.format_map(values)))
    print_time("POST /v1/accounts", partial(fetch_body, "/v1/accounts", [address] * 1024))


def main() -> None:
    account_count, row_count = map(int, sys.argv[1:])
    options = f"--accounts {account_count} --starting-balance 1000000 --block-interval 1s"
    with (
        tempfile.TemporaryDirectory() as directory,
        start_devnet(Path(directory), options) as devnet,
    ):
        print("| Command or route | Median, ms |\n|---|---|")
        time_routes(devnet, time_wallet(devnet, row_count))


if __name__ == "__main__":
    main()
