"""The explorer page in headless Chromium. CHROMIUM overrides the browser on PATH."""

import json
import os
import shutil
import urllib.request
from collections.abc import Iterator
from typing import Any

import jsonschema
import pytest
from conftest import TARGET_DIRECTORY, Devnet
from playwright.sync_api import Browser, Page, expect, sync_playwright

PHONE_WIDTH = 375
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


def replace_response(page: Page, path: str, body: Any) -> None:
    """Makes a route answer with `body`, which must match the route's schema."""
    with urllib.request.urlopen(f"{page.url}v1/openapi.json") as response:
        document = json.load(response)
    content = document["paths"][path]["get"]["responses"]["200"]["content"]
    jsonschema.validate(
        body, content["application/json"]["schema"] | {"components": document["components"]}
    )
    page.route(f"**{path}", lambda route: route.fulfill(json=body))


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
    result.get_by_role("link", name=activity["address"]).click()
    expect(result).to_contain_text(f"{devnet.run_wallet('balance')['balance']:,}")
    check_fits_a_phone(page)
    submit_search(page, activity["withdrawal"]["id"])
    expect(result).to_contain_text("Withdrawal paid")


def test_bad_queries_are_explained_as_text(page: Page) -> None:
    for query, message in [
        (MARKUP, MARKUP),
        ("0" * 64, "No operation"),
        (f"tov1{MARKUP}", "invalid address"),
    ]:
        submit_search(page, query)
        expect(page.locator("#result")).to_contain_text(message)


def test_claims_count_down_and_a_dispute_is_drawn_to_its_gate(page: Page, devnet: Devnet) -> None:
    def build_move(height: int) -> dict[str, Any]:
        return {"txid": f"{height:064x}", "height": height}

    claimant = devnet.list_nodes("operator")[0]["address"]
    rounds = [
        {
            "stage_index": index,
            "stage_name": name,
            "assert": build_move(120 + 12 * index),
            "select": None,
            "dismiss_height": 200,
        }
        for index, name in enumerate(["4096 heights", MARKUP, "SHA-256 round"])
    ]
    dispute = {
        "challenger": devnet.list_nodes("cosigning_watcher")[0]["address"],
        "claimant": claimant,
        "claim_root": {"txid": "0" * 64, "vout": 0},
        "challenge": build_move(110),
        "rounds": rounds,
        "disprove": build_move(160),
        "forfeit_height": 1_910,
    }
    claim = {
        "txid": "c1" * 32,
        "claimant": claimant,
        "vault_index": 7,
        "height": 100,
        "repay_height": 3_340,
        "is_true": False,
    }
    replace_response(page, "/v1/base-status", {"tip": 1_000, "finalized_height": 995})
    replace_response(page, "/v1/disputes", [{"dismiss": None, "forfeit": None} | dispute])
    replace_response(page, "/v1/claims", [claim])
    expect(page.locator("#claims")).to_contain_text("2,340 blocks left")
    titles = ["4,096", MARKUP, "SHA-256 round", "Disprove: one gate is wrong", "Waiting"]
    expect(page.locator(".stages strong")).to_have_text(titles)
    expect(page.locator("#disputes")).to_contain_text("Forfeit in 910 blocks")
    page.get_by_title("c1" * 32).click()
    expect(page.locator("#result")).to_contain_text(f"tovana challenge {'c1' * 32}")
    check_fits_a_phone(page)


def test_page_fits_a_phone_and_reports_an_unreachable_node(page: Page) -> None:
    page.emulate_media(color_scheme="dark")
    expect(page.locator("#members")).to_contain_text("Operators")
    check_fits_a_phone(page)
    page.route("**/v1/**", lambda route: route.abort())
    expect(page.locator("#connection")).to_have_text("Node unreachable")
