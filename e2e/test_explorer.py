"""The explorer page in headless Chromium. CHROMIUM overrides the browser on PATH."""

import json
import os
import re
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import TARGET_DIRECTORY, Devnet, start_devnet
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from playwright.sync_api import Browser, Page, expect, sync_playwright
from sdk_user import create_user, pause_mining
from test_python_outage import pause_operators
from tovana_client import get_address

PHONE_WIDTH = 375
GAME_TIMEOUT_MS = 300_000
MARKUP = '<img src="x" onerror="alert(1)">'


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    executable = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert executable, "install chromium, or set CHROMIUM to its path"
    expect.set_options(timeout=30_000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable, args=["--disable-gpu"])


@pytest.fixture
def page(browser: Browser, devnet: Devnet, request: pytest.FixtureRequest) -> Iterator[Page]:
    errors: list[Exception] = []
    with browser.new_page() as page:
        page.on("pageerror", lambda error: errors.append(error))
        page.goto(devnet.list_nodes("cosigning_watcher")[0]["api_url"])
        yield page
        path = TARGET_DIRECTORY / f"screenshots/{request.node.name}.png"
        page.screenshot(path=path, full_page=True)
        assert not errors
        expect(page.locator("img")).to_have_count(0)


def submit_search(page: Page, query: str) -> None:
    page.get_by_label("Search").fill(query)
    page.get_by_role("button", name="Search").click()


def check_fits_a_phone(page: Page) -> None:
    page.set_viewport_size({"width": PHONE_WIDTH, "height": 800})
    assert page.evaluate("document.documentElement.scrollWidth") <= PHONE_WIDTH


def test_overview_shows_backing_and_members(page: Page) -> None:
    expect(page.locator("#connection")).to_have_text("Live")
    expect(page.locator("#funds")).to_contain_text("Fully backed")
    expect(page.locator("#members")).to_contain_text("Operators (4)")
    expect(page.locator("#members")).to_contain_text("blocks left")
    expect(page.locator("#settlement")).to_contain_text("Pending checkpoints")
    expect(page.locator(".chart span").first).to_be_attached()
    expect(page.locator("main")).not_to_contain_text("Cannot load")


def test_search_finds_a_payment_its_sender_and_a_withdrawal(
    page: Page, devnet: Devnet, activity: Any
) -> None:
    result = page.locator("#result")
    submit_search(page, f" {activity['payment']['id']} ")
    expect(result).to_contain_text("Payment final")
    expect(result).to_contain_text("1,234")
    expect(result).to_contain_text(re.compile(r"Time.* (UTC|GMT|[A-Z]{2,4}T).*Side block"))
    result.get_by_text("1,234", exact=True).select_text()
    expect(page.locator("#activity")).not_to_have_text(page.text_content("#activity") or "")
    assert page.evaluate("getSelection().toString()") == "1,234"
    result.get_by_role("link", name=activity["address"]).click()
    expect(result).to_contain_text(f"{devnet.run_wallet('balance')['balance']:,}")
    check_fits_a_phone(page)
    submit_search(page, activity["withdrawal"]["id"])
    expect(result).to_contain_text("Withdrawal paid")
    base_address = devnet.run_wallet("address")["base_address"]
    expect(result).to_contain_text(base_address)
    result.get_by_role("link", name=activity["withdrawal"]["txid"]).click()
    expect(result).to_contain_text(re.compile(f"reimbursement.*{base_address}56,780"))
    check_fits_a_phone(page)


def test_search_finds_every_txid_that_the_wallet_prints(page: Page, devnet: Devnet) -> None:
    for arguments, expected in [
        ("faucet 500000", "500,000"),
        ("deposit 123000", "deposit"),
        ("exit 45000", "45,000"),
    ]:
        txid = devnet.run_wallet(*arguments.split())["txid"]
        submit_search(page, txid)
        expect(page.locator("#result")).to_contain_text(re.compile(f"{txid}.*{expected}"))


def test_fees_rows_and_states_agree_with_the_statement(page: Page, devnet: Devnet) -> None:
    """It finds its entries by their amounts, which no other test uses."""
    result = page.locator("#result")
    devnet.run_wallet("faucet", "500000")
    devnet.run_wallet("deposit", "124000")
    devnet.run_wallet("send", get_address(Ed25519PrivateKey.generate()), "1235")
    devnet.run_wallet("withdraw", "56790", "--idempotency-key=explorer")
    devnet.run_wallet("exit", "46000")
    output = subprocess.check_output(devnet.build_wallet_command("statement"), text=True)
    entries = [json.loads(line) for line in output.splitlines()]

    def find_entry(kind: str, amount: int) -> Any:
        changes = [(it["change"], it) for it in entries if it["change"]["kind"] == kind]
        return next(it for change, it in changes if change["credit"] + change["debit"] == amount)

    for kind, amount, fee in [("transfer", 1235, 110), ("withdrawal", 56790, 1100)]:
        operation_id = find_entry(kind, amount)["cause"]["operation_id"]
        own_entries = [it for it in entries if it["cause"]["operation_id"] == operation_id]
        assert sum(it["change"]["fee"] for it in own_entries) == fee
        # An identifier is accepted in either case.
        submit_search(page, operation_id.upper() if kind == "transfer" else operation_id)
        expect(result).to_contain_text(f"Amount{amount:,}Fee{fee:,}Nonce")
    submit_search(page, find_entry("exit", 46000)["cause"]["txid"])
    base_address = devnet.run_wallet("address")["base_address"]
    expect(result).to_contain_text(
        re.compile(f"Forced exit paid.*To{base_address}Amount46,000Fee1,100Payout[0-9a-f]{{64}}")
    )
    expect(result).not_to_contain_text("Output")
    submit_search(page, devnet.run_wallet("address")["address"])
    for kind, text, amount in [("deposit", "+", 124000), ("exit", "\u2212", 46000)]:
        change = find_entry(kind, amount)["change"]
        expect(result).to_contain_text(
            f"{kind}{text}{amount:,}{change['fee']:,}{change['balance']:,}"
        )
    check_fits_a_phone(page)


def test_history_has_older_pages(page: Page, devnet: Devnet) -> None:
    recipient = devnet.list_nodes("operator")[1]["address"]
    for amount in range(701, 722):
        devnet.run_wallet("send", recipient, str(amount))
    submit_search(page, recipient)
    page.get_by_role("link", name="Older operations").click()
    expect(page.locator("#result")).to_contain_text("+701")
    expect(page.locator("#result")).not_to_contain_text("+721")


def test_bad_queries_are_explained_as_text(page: Page) -> None:
    for query, message in [
        (MARKUP, MARKUP),
        ("0" * 64, "No operation"),
        (f"tov1{MARKUP}", "Check the spelling"),
        ("f" * 200, "is neither"),
    ]:
        submit_search(page, query)
        expect(page.locator("#result")).to_contain_text(message)
        check_fits_a_phone(page)


def test_false_claim_is_followed_to_its_reject(page: Page, tmp_path: Path) -> None:
    options = "--short-windows --block-interval 300ms"
    options += " --misbehave operator-0=false-claim-at:60"
    with start_devnet(tmp_path, options) as devnet:
        page.goto(devnet.list_nodes("cosigning_watcher")[0]["api_url"])
        result, disputes = page.locator("#result"), page.locator("#disputes")
        expect(page.locator("#claims")).to_contain_text("blocks left", timeout=GAME_TIMEOUT_MS)
        page.locator("#claims a").first.click()
        expect(result).to_contain_text("tovana challenge")
        expect(page.locator("#members")).to_contain_text("Slashed")
        expect(disputes).to_contain_text("Disprove: one gate is wrong", timeout=GAME_TIMEOUT_MS)
        expect(disputes).to_contain_text("Forfeit in")
        expect(result).to_contain_text("Claimant defeated in")
        expect(result).not_to_contain_text("tovana challenge")
        check_fits_a_phone(page)
        claim_url = page.url
        result.locator("dt:text('Games') + dd a").first.click()
        game_url = page.url
        result.locator(".stages a").first.click()
        result.locator("dt:text('A move in the game') + dd a").click()
        expect(page).to_have_url(game_url)
        result.locator(f".claims a[href='#{claim_url.split('#')[1]}']").click()
        devnet.mine_blocks(devnet.network["genesis"]["parameters"]["game_timeout"])
        expect(result).to_contain_text("Claim rejected", timeout=GAME_TIMEOUT_MS)
        page.goto(game_url)
        result.locator(f":text('Ended claims') a[href='#{claim_url.split('#')[1]}']").click()
        with pause_operators(devnet):
            expect(page.locator("#connection")).to_have_text("Side ledger stalled")
            page.reload()
            expect(result).to_contain_text(re.compile("Claim rejected.*Games"))
            result.get_by_role("link").last.click()
            expect(result).to_contain_text("Base transaction")


def test_deposit_is_found_before_its_block(page: Page, devnet: Devnet, tmp_path: Path) -> None:
    user = create_user(devnet, tmp_path)
    user.request_coins(500_000)

    def stop_at_broadcast(progress: Any) -> None:
        if progress["event"] == "broadcast":
            raise InterruptedError(progress["txid"])

    with pause_mining(devnet):
        # The first transaction is the funding of the key.
        for _ in range(2):
            devnet.mine_blocks(6)
            with pytest.raises(InterruptedError) as raised:
                user.open_wallet().make_deposit(
                    125_000, idempotency_key="a", on_progress=stop_at_broadcast
                )
        submit_search(page, str(raised.value))
        expect(page.locator("#result")).to_contain_text(re.compile("Waiting for a block.*125,000"))


def test_search_works_on_a_phone_with_large_text(page: Page, devnet: Devnet) -> None:
    page.set_viewport_size({"width": 320, "height": 800})
    page.evaluate("document.documentElement.style.fontSize = '200%'")
    expect(page.get_by_role("button", name="Search")).to_be_in_viewport(ratio=1)
    submit_search(page, devnet.run_wallet("address")["address"].capitalize())
    expect(page.locator("#result")).to_contain_text("Balance")


def test_overview_names_a_shortfall_and_its_cause(page: Page) -> None:
    totals = page.request.get(f"{page.url}v1/totals").json()
    totals["unspent_vaults"] -= 70_001
    page.route("**/v1/totals", lambda route: route.fulfill(json=totals))
    expect(page.locator("#funds")).to_contain_text(re.compile("Shortfall: 70,001.*false Claim"))


def test_badge_reports_a_ledger_that_stops(page: Page) -> None:
    expect(page.locator("#connection")).to_have_text("Live")
    status = page.request.get(f"{page.url}v1/status").json()
    page.route("**/v1/status", lambda route: route.fulfill(json=status))
    expect(page.locator("#connection")).to_have_text("Side ledger stalled")
    base = page.request.get(f"{page.url}v1/base-status").json() | {"tip_age_seconds": 301}
    page.route("**/v1/base-status", lambda route: route.fulfill(json=base))
    expect(page.locator("#connection")).to_have_text("Base ledger stalled")


def test_page_fits_a_phone_and_reports_an_unreachable_node(page: Page) -> None:
    page.emulate_media(color_scheme="dark")
    expect(page.locator("#members")).to_contain_text("Operators")
    check_fits_a_phone(page)
    page.locator("#members a").first.click()
    expect(page.locator("#result")).to_contain_text("Balance")
    page.route("**/v1/**", lambda route: route.abort())
    submit_search(page, get_address(Ed25519PrivateKey.generate()))
    expect(page.locator("#result")).not_to_contain_text("Balance")
    expect(page.locator("#connection")).to_have_text("Node unreachable")
    expect(page.locator("#funds")).not_to_contain_text("Fully backed")


def test_watcher_answers_searches_with_all_operators_stopped(page: Page, devnet: Devnet) -> None:
    """It is the last test of the shared devnet, because it leaves an exit unpaid."""
    result, addresses = page.locator("#result"), devnet.run_wallet("address")
    devnet.run_wallet("faucet", "500000")
    deposit_txid = devnet.run_wallet("deposit", "126000")["txid"]
    posts_url = f"{page.url}v1/accounts/{addresses['address']}/exits"
    earlier_posts = set(page.request.get(posts_url).json())
    with pause_operators(devnet):
        expect(page.locator("#connection")).to_have_text("Side ledger stalled")
        submit_search(page, deposit_txid)
        expect(result).to_contain_text(re.compile("Base transaction final.*126,000"))
        submit_search(page, addresses["address"])
        expect(result).to_contain_text(re.compile(r"may be out of date.*Balance9,007,199,2"))
        with subprocess.Popen(devnet.build_wallet_command("exit", "47000")) as process:
            try:
                while not (posts := set(page.request.get(posts_url).json()) - earlier_posts):
                    assert process.poll() is None
                    page.wait_for_timeout(200)
                submit_search(page, posts.pop())
                terms = f"To{addresses['base_address']}Amount47,000Payer's fee1,000"
                expect(result).to_contain_text(re.compile(f"Forced exit waiting for the.*{terms}"))
            finally:
                process.kill()
