"""Times batches of 5,000 transfers from Python to new accounts, on a new devnet.

The goal is under 2 s for each batch. Run it with an interpreter that has the package `tovana`.
"""

import tempfile
import time
from pathlib import Path

from conftest import start_devnet
from sdk_user import generate_address
from tovana import Client, Row, Wallet

ROW_COUNT = 5_000
BATCH_COUNT = 3


def time_batches(directory: Path) -> None:
    with start_devnet(directory, f"--accounts 1 --starting-balance {10**12}") as devnet:
        client = Client(directory / "network.toml")
        wallet = Wallet(client, devnet.run_wallet("backup")["mnemonic"], directory / "state")
        for batch_index in range(BATCH_COUNT):
            rows = [Row(generate_address(), 1 + index) for index in range(ROW_COUNT)]
            start_time = time.perf_counter()
            wallet.send_batch(rows, idempotency_key=f"batch-{batch_index}")
            elapsed_seconds = time.perf_counter() - start_time
            balances = {entry.account: entry.balance for entry in client.read_statement()}
            assert all(balances[row.payee] == row.amount for row in rows)
            print(f"era {client.era}: {ROW_COUNT} transfers in {elapsed_seconds:.2f} s")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        time_batches(Path(temporary_directory))
