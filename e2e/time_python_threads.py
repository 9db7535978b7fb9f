"""Times separate payments from threads that share one wallet, on a new devnet.

Each thread waits for its receipt, so the rate grows with the threads only if their payments share
blocks. Run it with an interpreter that has the package `tovana`.
"""

import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from conftest import start_devnet
from sdk_user import generate_address
from tovana import Client, Wallet

THREAD_COUNTS = [1, 32, 256]
PAYMENTS_PER_THREAD = 40


def time_threads(directory: Path) -> None:
    with start_devnet(directory, f"--accounts 1 --starting-balance {10**12}") as devnet:
        client = Client(directory / "network.toml")
        wallet = Wallet(client, devnet.run_wallet("backup")["mnemonic"], directory / "state")

        def send_payment(recipient: str) -> None:
            wallet.send_payment(recipient, 1, idempotency_key=recipient)

        for thread_count in THREAD_COUNTS:
            recipients = [generate_address() for _ in range(thread_count * PAYMENTS_PER_THREAD)]
            start_time, start_cpu_time = time.perf_counter(), time.process_time()
            with ThreadPoolExecutor(thread_count) as executor:
                list(executor.map(send_payment, recipients))
            rate = len(recipients) / (time.perf_counter() - start_time)
            cpu_ms = 1_000 * (time.process_time() - start_cpu_time) / len(recipients)
            entry_counts = Counter(entry.account for entry in client.read_statement())
            assert all(entry_counts[recipient] == 1 for recipient in recipients)
            print(
                f"{thread_count} threads: {rate:.0f} payments a second, {cpu_ms:.1f} ms of CPU each"
            )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        time_threads(Path(temporary_directory))
