"""The package `tovana` in processes that exit."""

import subprocess
import sys

from conftest import TIMEOUT_SECONDS, Devnet

# The threads start apart, so that some of them wake while the interpreter is finalized.
EXITING_PROGRAM = """
import sys, threading, time, tovana
client = tovana.Client(sys.argv[1])
for _ in range(64):
    threading.Thread(target=next, args=[client.stream_payments(sys.argv[2])], daemon=True).start()
    time.sleep(0.001)
time.sleep(0.2)
"""


def run_program(program: str, *arguments: object) -> None:
    command = [sys.executable, "-c", program, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, timeout=TIMEOUT_SECONDS, check=False)
    assert (result.returncode, result.stderr) == (0, b"")


def test_interpreter_exits_while_daemon_threads_wait_for_payments(devnet: Devnet) -> None:
    address = devnet.list_nodes("cosigning_watcher")[0]["address"]
    for _ in range(20):
        run_program(EXITING_PROGRAM, devnet.directory / "network.toml", address)
