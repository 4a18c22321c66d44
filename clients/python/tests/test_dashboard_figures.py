"""Compares the dashboard, over TLS in a real browser, with an exchange that these tests damage."""

import json
import shutil

import pytest
from conftest import SITE_COUNT, Alliance
from playwright.sync_api import expect
from test_dashboard import page, read_token, sign_in  # noqa: F401

TIMEOUT_MS = 120_000
# One of them is recalled, and a status lists at most 10 lost batches.
BATCH_COUNT = 14


@pytest.fixture(scope="module")
def own_alliance(tmp_path_factory):
    alliance = Alliance(tmp_path_factory.mktemp("damaged"))
    try:
        alliance.train_sites("labs", "--storage-nodes=5")
        for index in range(BATCH_COUNT):
            flags = ["--table=labs", f"--release-id=r{index}", "--rows=20000"]
            alliance.run_at_site(index % SITE_COUNT + 1, "publish", *flags)
        yield alliance
    finally:
        alliance.run_cluster_command("down")


@pytest.fixture
def overview(own_alliance, page):  # noqa: F811
    node = own_alliance.directory / "storage-1"
    flags = ["--tls-certificate", node / "certificate.pem"]
    flags += ["--tls-key", node / "key.pem"]
    with own_alliance.start_server("auditor", "dashboard", *flags) as url:
        assert url.startswith("https://")
        sign_in(page, url, read_token(own_alliance))
        yield page


def expect_text(page, selector, text):  # noqa: F811
    expect(page.locator(selector)).to_contain_text(text, timeout=TIMEOUT_MS)


def test_table_counts_match_the_pool_after_a_recall(own_alliance, overview):
    flags = ["--site=site-1", "--release-id=r0", "--reason=test"]
    own_alliance.run_as("operator", "alliance", "recall", *flags)
    card = json.loads(own_alliance.run_as("reader", "pool", "show", "--json"))[0]
    assert card["batch_count"] == BATCH_COUNT - 1
    expect(overview.locator("#tables td:nth-child(-n+4)")).to_have_text(
        ["labs", str(card["batch_count"]), f"{card['row_count']:,}", "1"],
        timeout=TIMEOUT_MS,
    )


def test_cap_is_labeled_as_that_of_the_exchange(own_alliance, overview):
    own_alliance.run_at_site(1, "configure", "--epsilon-cap=2.5")
    for text in ["2 of 10", "the exchange's cap", "counts a fit from its first use"]:
        expect_text(overview, "#sites", text)


def test_states_fit_a_phone_and_match_a_partial_filter(overview):
    overview.set_viewport_size({"width": 320, "height": 640})
    is_every_state_visible = """() => {
        const states = [...document.querySelectorAll('#nodes td span, #sites td span')];
        return states.length > 7 && states.every(state => state.getBoundingClientRect().right
            <= state.closest('section').getBoundingClientRect().right);
    }"""
    assert overview.evaluate(is_every_state_visible)
    overview.get_by_label("Filter").fill("onl")
    with overview.expect_navigation():
        overview.keyboard.press("Enter")
    expect(overview.locator("#sites td:first-child")).to_have_count(
        SITE_COUNT, timeout=TIMEOUT_MS
    )


def test_new_leader_shows_no_latency(own_alliance, overview):
    expect_text(overview, "#tables", " ms")
    with own_alliance.kill_processes("coordinator"):
        pass
    expect_text(overview, "#tables", "none this term")


def test_key_rotation_is_shown(own_alliance, overview):
    own_alliance.run_as("operator", "alliance", "rotate-keys")
    expect_text(overview, "#health", "Key rotation to generation 2 is in progress")


def test_storage_outage_blames_no_site_and_counts_lost_batches(own_alliance, overview):
    with own_alliance.kill_processes("storage"):
        expect(overview.locator("#sites td:nth-child(2)")).to_have_text(
            ["unknown"] * SITE_COUNT, timeout=TIMEOUT_MS
        )
        expect(overview.locator("#health")).not_to_contain_text("cirrus site run")
        for number in range(2, 6):
            shutil.rmtree(own_alliance.directory / f"storage-{number}" / "data")
    expect_text(overview, "#health", "more batches have too few intact shards")
