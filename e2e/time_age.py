"""Times the start of nodes on a devnet with one operator and a long history.

    time_age.py grow-log DIRECTORY TRANSFER_COUNT    # between 2,000,000 accounts
    time_age.py replay DIRECTORY                     # the cosigning watcher, from an empty disk
    time_age.py grow-chain DIRECTORY BLOCK_COUNT     # base blocks; the era renews itself meanwhile
    time_age.py restart DIRECTORY                    # both members
    time_age.py join DIRECTORY                       # a new standing watcher

The commands that grow a history can be repeated. TOVANA_EXECUTABLE names a release build.
"""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

EXECUTABLE = os.environ["TOVANA_EXECUTABLE"]
OPERATOR, WATCHER, STANDING_WATCHER = "operator-0", "watcher-0", "watcher-1"
MEMBERS = [OPERATOR, WATCHER]
FINALITY_DEPTH = 5
SNAPSHOT_AGE_BLOCKS = 1_440
RENEWAL_BLOCKS = 2**19
# Far below the lease of a watcher.
STEP_BLOCKS = 120
TRANSFER_RATE = 20_000
# A devnet reserves its ports by holding the last of this many.
PORT_COUNT = 384


def run_command(*arguments: object) -> str:
    return subprocess.check_output([EXECUTABLE, *map(str, arguments)], text=True)


def send_request(url: str, body: object = None) -> Any:
    """Returns an empty object if the server is not up, or has no answer yet."""
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Content-Type": "application/json"})
    try:
        with urllib.request.urlopen(request, timeout=60) as response:
            return json.load(response) or {}
    except OSError:
        return {}


class Devnet:
    def __init__(self, directory: Path, account_count: int) -> None:
        if not directory.exists():
            options = f"--operators 1 --accounts {account_count} --starting-balance 100000000"
            command = [EXECUTABLE, "devnet", "--data-dir", str(directory), *options.split()]
            with subprocess.Popen(command) as process:
                while not (directory / "network.toml").exists():
                    assert process.poll() is None, "the devnet did not start"
                    time.sleep(0.1)
                process.terminate()
        self.directory = directory
        self.network = tomllib.loads((directory / "network.toml").read_text())
        self.first_port = int(self.network["base_url"].rsplit(":", 1)[1])
        self.reservation = socket.create_server(("127.0.0.1", self.first_port + PORT_COUNT - 1))
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start_node(self, name: str, *options: object) -> None:
        directory = self.directory / name
        arguments: list[object] = [name.split("-")[0], "--exit-with-stdin", *options]
        if name == "base":
            arguments += ["--genesis-block", self.directory / "genesis/base-genesis.hex"]
            arguments += ["--key-file", directory / "base.key", "--data-dir", directory / "data"]
            arguments += ["--listen", f"127.0.0.1:{self.first_port}", "--block-interval", "manual"]
            arguments += ["--admin-listen", f"127.0.0.1:{self.first_port + 2}"]
        else:
            arguments += ["--config", directory / "node.toml", "--disk-reserve-mib", 32]
        with (directory / "log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                [EXECUTABLE, *map(str, arguments)], stdin=subprocess.PIPE, stdout=log, stderr=log
            )

    def list_process_ids(self, name: str) -> list[int]:
        """Returns the guard's and then the replica's."""
        guard_id = self.processes[name].pid
        command = ["ps", "-o", "pid=", "--ppid", str(guard_id)]
        children = subprocess.run(command, capture_output=True, check=False).stdout.split()
        return [guard_id, *map(int, children)]

    def kill_node(self, name: str) -> None:
        for process_id in self.list_process_ids(name):
            os.kill(process_id, signal.SIGKILL)
        self.processes.pop(name).wait()
        time.sleep(1)

    def get_address(self, name: str, option: str) -> str:
        return str(tomllib.loads((self.directory / name / "node.toml").read_text())[option])

    def query_node(self, name: str, path: str) -> Any:
        return send_request(f"http://{self.get_address(name, 'listen')}/v1/{path}")

    def get_status(self, name: str) -> Any:
        return send_request(f"http://{self.get_address(name, 'admin_listen')}/status")

    def get_settled_height(self, name: str) -> int:
        return int(self.query_node(name, "settlement").get("height", 0))

    def count_operations(self) -> int:
        return int(self.query_node(OPERATOR, "status")["operation_count"])

    def mine_blocks(self, block_count: int) -> int:
        """Returns the final height, or a negative one if the base ledger is not up."""
        tip = send_request(f"{self.network['base_admin_url']}/mine", block_count)
        return int(tip or 0) - FINALITY_DEPTH

    def set_block_interval(self, interval_ms: int | None) -> None:
        send_request(f"{self.network['base_admin_url']}/schedule", {"interval_ms": interval_ms})

    def wait_until(self, condition: Callable[[], object], poll_seconds: float = 0.1) -> None:
        while not condition():
            for name, process in self.processes.items():
                assert process.poll() is None, f"{name} has exited with {process.returncode}"
            time.sleep(poll_seconds)

    def wait_until_ready(self, name: str) -> None:
        self.wait_until(lambda: self.get_status(name).get("is_ready"))

    def wait_for_height(self, height: int) -> None:
        self.wait_until(
            lambda: (
                all(self.get_settled_height(name) >= height for name in MEMBERS)
                and self.query_node(OPERATOR, "status").get("base_height", 0) >= height
            ),
            poll_seconds=0.004,
        )

    def describe_node(self, name: str) -> str:
        parts = []
        for process_id in self.list_process_ids(name):
            status = Path(f"/proc/{process_id}/status").read_text()
            peak, now = (int(it) >> 10 for it in re.findall(r"(?:HWM|Anon):\s+(\d+)", status))
            ticks = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
            seconds = sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
            parts.append(f"{now} MiB (peak {peak}), {seconds:.0f} CPU s")
        return f"{name}: {' + '.join(parts)}"


def grow_chain(devnet: Devnet, block_count: int) -> None:
    devnet.set_block_interval(None)
    height, report_time = devnet.mine_blocks(0), 0.0
    while height < block_count:
        era_height = devnet.query_node(OPERATOR, "era").get("height", 0)
        # A renewal is abandoned after 450 blocks.
        if height + STEP_BLOCKS > era_height + RENEWAL_BLOCKS:
            time.sleep(0.2)
            height = devnet.mine_blocks(3)
        else:
            height = devnet.mine_blocks(STEP_BLOCKS)
        devnet.wait_for_height(height - STEP_BLOCKS)
        if time.monotonic() > report_time:
            report_time = time.monotonic() + 30
            usage = map(devnet.describe_node, MEMBERS)
            print(f"height {height}, era since {era_height}", *usage, sep="; ", flush=True)
    devnet.wait_for_height(height)


def grow_log(devnet: Devnet, transfer_count: int) -> None:
    devnet.set_block_interval(1_000)
    while (count := devnet.count_operations()) < transfer_count:
        with tempfile.TemporaryDirectory(dir=devnet.directory) as output_directory:
            options = f"--rate {TRANSFER_RATE} --duration 120s --zipf-exponent 0 --seed {count}"
            options += " --batch-interval 50ms --timeout 120s --retry-overloaded"
            paths = [
                "--network",
                devnet.directory / "network.toml",
                "--output-dir",
                output_directory,
            ]
            run_command("bench", *paths, *options.split())
    print(f"{count} operations", *map(devnet.describe_node, MEMBERS), sep="; ")


def time_replay(devnet: Devnet) -> None:
    mark_path = devnet.directory / "log-end-height"
    if not mark_path.exists():
        devnet.set_block_interval(100)
        time.sleep(10)
        devnet.set_block_interval(None)
        mark_path.write_text(str(devnet.mine_blocks(0)))
    end_height, transfer_count = int(mark_path.read_text()), devnet.count_operations()
    grow_chain(devnet, end_height + SNAPSHOT_AGE_BLOCKS)
    devnet.kill_node(WATCHER)
    for name in ["data", "data.mirror"]:
        shutil.rmtree(devnet.directory / WATCHER / name)
    start_time = time.monotonic()
    # By default, a watcher replays fewer than 2,880 blocks without parallel intervals.
    devnet.start_node(WATCHER, "--max-replay-blocks", end_height // 2)
    devnet.wait_until(lambda: devnet.get_settled_height(WATCHER) >= end_height)
    seconds = time.monotonic() - start_time
    print(f"{transfer_count} transfers in {seconds:.1f} s: {transfer_count / seconds:.0f} a second")
    print(*map(devnet.describe_node, MEMBERS), sep="; ", flush=True)
    devnet.wait_for_height(devnet.mine_blocks(0))
    assert len({devnet.query_node(name, "settlement")["digest"] for name in MEMBERS}) == 1


def time_restart(devnet: Devnet) -> None:
    devnet.set_block_interval(1_000)
    for name in MEMBERS:
        devnet.wait_until_ready(name)
        devnet.kill_node(name)
        start_time = time.monotonic()
        devnet.start_node(name)
        devnet.wait_until_ready(name)
        print(f"ready after {time.monotonic() - start_time:.1f} s;", devnet.describe_node(name))


def time_join(devnet: Devnet) -> None:
    name, directory = STANDING_WATCHER, devnet.directory / STANDING_WATCHER
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    listen, admin = (f"127.0.0.1:{devnet.first_port + offset}" for offset in (9, 11))
    (directory / "node.toml").write_text(
        'network = "../genesis/network.toml"\nkey_file = "node.key"\ndata_dir = "data"\n'
        f'listen = "{listen}"\nadmin_listen = "{admin}"\n'
    )
    devnet.set_block_interval(1_000)
    run_command("key", "new", directory / "node.key")
    key_text = run_command("key", "show", directory / "node.key")
    address, base_address = (
        re.findall(rf"{prefix}1\w+", key_text)[0] for prefix in ("tov", "bcrt")
    )
    wallet = ["wallet", "--wallet", directory / "sponsor"]
    network = devnet.directory / "network.toml"
    run_command(*wallet, "new", "--network", network, "--devnet-account", 0, "--no-passphrase")
    run_command(*wallet, "faucet", 13_000_000_000)
    run_command(*wallet, "deposit", 30_000_000)
    run_command(*wallet, "send", "--yes", address, 20_000_000)
    run_command(*wallet, "send-base", "--yes", base_address, 12_000_000_000)

    height, start_time = devnet.mine_blocks(0), time.monotonic()

    def wait_for_milestone(description: str, condition: Callable[[], object]) -> None:
        devnet.wait_until(condition, poll_seconds=1)
        seconds = time.monotonic() - start_time
        print(f"{description} after {seconds:.0f} s;", devnet.describe_node(name), flush=True)

    def has_bond() -> bool:
        command = [EXECUTABLE, "member", "--admin", admin, "bond", "--url", listen]
        return subprocess.run(command, capture_output=True, check=False).returncode == 0

    def covers_all_vaults() -> bool:
        channels = devnet.query_node(name, "channels")
        return len({it["claimant"] for it in channels if it["covers_all_vaults"]}) == len(MEMBERS)

    devnet.start_node(name)
    wait_for_milestone(
        f"{height} base blocks", lambda: devnet.get_status(name).get("base_tip_height", 0) >= height
    )
    wait_for_milestone("settled", lambda: devnet.get_settled_height(name) >= height)
    wait_for_milestone("bonded", has_bond)
    wait_for_milestone("covers every vault", covers_all_vaults)
    wait_for_milestone("ready", lambda: devnet.get_status(name).get("is_ready"))


COMMANDS: dict[str, Callable[..., None]] = {
    "grow-log": grow_log,
    "replay": time_replay,
    "grow-chain": grow_chain,
    "restart": time_restart,
    "join": time_join,
}


def run_benchmark(command: str, directory: str, *counts: str) -> None:
    devnet = Devnet(Path(directory).absolute(), 2_000_000 if command == "grow-log" else 1_000)
    try:
        devnet.start_node("base")
        devnet.wait_until(lambda: devnet.mine_blocks(0) >= 0)
        for name in MEMBERS:
            devnet.start_node(name)
        devnet.wait_for_height(devnet.mine_blocks(0))
        devnet.wait_until_ready(OPERATOR)
        COMMANDS[command](devnet, *map(int, counts))
    finally:
        for name, process in reversed(list(devnet.processes.items())):
            if process.poll() is None:
                devnet.kill_node(name)


if __name__ == "__main__":
    run_benchmark(*sys.argv[1:])
