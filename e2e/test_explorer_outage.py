"""The explorer's states, fees and layout, also after every operator has stopped."""

import re
import subprocess
from typing import Any

import pytest
from conftest import Devnet
from playwright.sync_api import Page, expect
from sdk_user import pause_mining
from test_explorer import PHONE_WIDTH, browser, page, submit_search
from test_python_outage import pause_operators

__all__ = ["browser", "page"]

FINALITY_BLOCKS = 6


def fetch_resource(page: Page, path: str) -> Any:
    url = f"{page.url.split('#')[0]}v1/{path}"
    return page.request.get(url, headers={"tovana-accept-stale": "true"}).json()


def find_paid_withdrawal(page: Page, address: str, amount: int) -> str | None:
    """Returns the identifier of the newest operation, if it withdraws `amount` and has a Payout."""
    entry = fetch_resource(page, f"accounts/{address}/history?limit=1")["entries"][0]
    action = entry["operation"].get("signed", {}).get("action", {})
    withdrawal = action.get("pay", {}).get("kind", {}).get("withdraw", {})
    if withdrawal.get("amount") != amount:
        return None
    outpoint = withdrawal["connector"]["outpoint"]
    path = f"base-transactions/{outpoint['txid']}?first_vout={outpoint['vout']}"
    return entry["id"] if fetch_resource(page, path)["outputs"][0]["spender"] else None


def test_payment_identifier_is_explained(page: Page) -> None:
    identifier = f"transfer-3-{'ab' * 16}"
    submit_search(page, identifier)
    expect(page.locator("#result")).to_contain_text(f"lookup {identifier}")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no node has an index of salts")
def test_payment_identifier_is_found(page: Page, devnet: Devnet) -> None:
    payment = devnet.run_wallet("send", devnet.list_nodes("operator")[0]["address"], "700")
    address = devnet.run_wallet("address")["address"]
    signed = fetch_resource(page, f"accounts/{address}/operations/{payment['nonce']}")
    signed = signed["operation"]["signed"]
    submit_search(page, f"transfer-{signed['nonce']}-{signed['action']['pay']['identity']['salt']}")
    expect(page.locator("#result")).to_contain_text(re.compile("Payment final|lookup"))
    assert "Payment final" in page.locator("#result").inner_text()


def test_statement_fits_each_width_and_keeps_its_position(page: Page, devnet: Devnet) -> None:
    for amount in range(701, 711):
        devnet.run_wallet("send", devnet.list_nodes("operator")[0]["address"], str(amount))
    submit_search(page, devnet.run_wallet("address")["address"])
    row = page.locator("#result tr", has_text="\u2212701")
    expect(row).to_be_visible()
    for width in [1024, 768, PHONE_WIDTH]:
        page.set_viewport_size({"width": width, "height": 600})
        assert page.locator("#result").evaluate("it => it.scrollWidth <= it.clientWidth"), width
    row.get_by_role("link").last.click()
    expect(page.locator("#result")).to_contain_text("Payment final")
    page.go_back()
    expect(row).to_be_in_viewport()


def test_outage_keeps_payouts_deposits_payments_and_leases(page: Page, devnet: Devnet) -> None:
    result, address = page.locator("#result"), devnet.run_wallet("address")["address"]
    devnet.run_wallet("faucet", "500000")
    deposit_txid = devnet.run_wallet("deposit", "126000")["txid"]
    with pause_mining(devnet):
        with subprocess.Popen(devnet.build_wallet_command("withdraw", "56700")) as process:
            try:
                while not (withdrawal_id := find_paid_withdrawal(page, address, 56700)):
                    assert process.poll() is None
                    devnet.mine_blocks(1)
                    page.wait_for_timeout(500)
            finally:
                process.kill()
        with pause_operators(devnet):
            devnet.mine_blocks(FINALITY_BLOCKS)
            expect(page.locator("#connection")).to_have_text("Side ledger stalled")
            assert fetch_resource(page, f"accounts/{address}/withdrawals")
            submit_search(page, withdrawal_id)
            expect(result).to_contain_text(re.compile("Withdrawal paid.*Payout[0-9a-f]{64}"))
            submit_search(page, deposit_txid)
            expect(result).to_contain_text(re.compile("side log ends.*deposit.*126,000"))
            expect(page.locator("#funds")).to_contain_text("may be out of date")
            # A new page has yet to find that the ledger has stalled.
            submit_search(page, address)
            page.reload()
            expect(result).to_contain_text(re.compile(r"side log ends.*deposit\+126,000"))

            imported_height = fetch_resource(page, "totals")["base_height"]
            members = fetch_resource(page, "members")
            watcher = next(it for it in members if it["lease_end"] is not None)
            page.route("**/v1/members", lambda route: route.fulfill(json=members))
            for offset, text in [(0, "Lease live at base block"), (-1, "Lease expired")]:
                watcher["lease_end"] = imported_height + offset
                expect(page.locator("#members")).to_contain_text(text)
