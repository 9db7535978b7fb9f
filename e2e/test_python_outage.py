"""The package `tovana` while the side ledger or the base ledger has stopped."""

import os
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
import tovana
from conftest import Devnet
from sdk_user import AMOUNT, BALANCE, create_user, generate_address, pause_mining
from tovana import Client

# A proof is recent for 5 s.
PROOF_EXPIRY_SECONDS = 6


@contextmanager
def pause_operators(devnet: Devnet) -> Iterator[None]:
    """Each operator is a process group, which a child of the devnet's process leads."""
    command = ["ps", "-o", "pid=", "-o", "args=", f"--ppid={devnet.process_id}", "-ww"]
    children = [line.split() for line in subprocess.check_output(command, text=True).splitlines()]
    group_ids = [int(words[0]) for words in children if words[2] == "operator"]
    assert len(group_ids) == len(devnet.list_nodes("operator"))
    try:
        for group_id in group_ids:
            os.killpg(group_id, signal.SIGSTOP)
        yield
    finally:
        for group_id in group_ids:
            os.killpg(group_id, signal.SIGCONT)


def test_unconfirmed_coins_are_counted_only_on_request(devnet: Devnet, tmp_path: Path) -> None:
    user = create_user(devnet, tmp_path)
    wallet = user.open_wallet()
    with pause_mining(devnet):
        user.request_coins(AMOUNT)
        assert wallet.get_base_balance() == 0
        assert wallet.get_base_balance(include_unconfirmed=True) == AMOUNT
        devnet.mine_blocks(5)
        assert wallet.get_base_balance() == AMOUNT


def test_outage_gives_no_balance_and_leaves_a_payment_open(devnet: Devnet, tmp_path: Path) -> None:
    user, recipient = create_user(devnet, tmp_path), generate_address()
    wallet = user.open_wallet(client=Client(user.network_file, timeout_seconds=10))
    with pause_operators(devnet):
        time.sleep(PROOF_EXPIRY_SECONDS)
        with pytest.raises(tovana.UnavailableError) as raised:
            wallet.get_account()
        assert raised.value.code == "unproved"
        account = wallet.get_account(allow_unproved=True)
        assert (account.balance, account.is_proved) == (BALANCE, False)
        with pytest.raises(tovana.UnavailableError):
            wallet.send_payment(recipient, 7, idempotency_key="a")
    wallet = user.open_wallet()
    second = wallet.send_payment(recipient, 7, idempotency_key="b")
    assert wallet.send_payment(recipient, 7, idempotency_key="a") != second
    assert [entry.debit for entry in user.list_entries()] == [0, 7, 7]
