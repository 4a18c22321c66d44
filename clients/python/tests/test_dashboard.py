"""Uses `cirrus dashboard` in a real browser."""

import json
import random
import re
import shutil
import subprocess
from pathlib import Path

import pytest
import urllib3
from conftest import SITE_COUNT, Alliance, run_cirrus
from playwright.sync_api import expect, sync_playwright


def read_token(alliance):
    return (alliance.directory / "auditor" / "dashboard.token").read_text()


@pytest.fixture(scope="module")
def dashboard(alliance):
    with alliance.start_server("auditor", "dashboard") as url:
        yield url, read_token(alliance)


@pytest.fixture
def page():
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        yield browser.new_page(ignore_https_errors=True)


def sign_in(page, url, token):
    page.goto(url)
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()
    expect(page.locator("#sites")).to_be_visible(timeout=60_000)


def test_page_requires_sign_in_and_loads_no_external_asset(dashboard, page):
    url, token = dashboard
    requested_urls = []
    page.on("request", lambda request: requested_urls.append(request.url))
    page.goto(url)
    for candidate, expected_text in [
        ("incorrect", "The token is incorrect"),
        (token, "site-7"),
    ]:
        assert "site-7" not in page.content()
        page.get_by_label("Token").fill(candidate)
        page.get_by_role("button", name="Sign in").click()
        expect(page.locator("body")).to_contain_text(expected_text, timeout=60_000)
    expect(page.locator("svg")).to_have_count(3)
    expect(page.get_by_alt_text("Synthetic scan").first).to_have_js_property(
        "naturalWidth", 28, timeout=60_000
    )
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Token")).to_be_visible()
    assert all(requested.startswith((url, "data:")) for requested in requested_urls)


def test_metrics_require_the_token_and_cover_the_example_alerts(dashboard):
    url, token = dashboard
    assert urllib3.request("GET", f"{url}/metrics").status == 401
    metrics = urllib3.request(
        "GET", f"{url}/metrics", headers={"Authorization": f"Bearer {token}"}
    ).data.decode()
    assert 'cirrus_exchange_site_spent_epsilon{site="site-7"} 4\n' in metrics
    alerts = (Path(__file__).parents[3] / "deploy" / "alerts.yaml").read_text()
    name_pattern = re.compile(r"cirrus_exchange_\w+")
    absent = set(name_pattern.findall(alerts)) - set(name_pattern.findall(metrics))
    assert absent == {
        "cirrus_exchange_zone_loss_survived"
    }  # This cluster has no zones.


def test_signing_out_ends_the_session_of_a_copied_cookie(dashboard, page):
    url, token = dashboard
    sign_in(page, url, token)
    cookie = page.context.cookies()[0]
    headers = {"Cookie": f"{cookie['name']}={cookie['value']}"}
    assert urllib3.request("GET", url, headers=headers).status == 200
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Token")).to_be_visible()
    assert urllib3.request("GET", url, headers=headers).status == 401


def test_sites_are_sorted_and_filtered_and_a_refresh_keeps_scrolling(dashboard, page):
    page.set_viewport_size({"width": 360, "height": 640})
    sign_in(page, *dashboard)
    page.get_by_role("link", name="Accepted").click()
    expect(page.locator("#sites th[aria-sort]")).to_have_text("Accepted")
    cells = page.locator("#sites td:nth-child(4)").all_inner_texts()
    counts = [int(cell.replace(",", "")) for cell in cells]
    assert len(counts) >= 7
    assert counts == sorted(counts, reverse=True)

    for text, row_count in [('"><b>site', 0), ("SITE-7", 1)]:
        page.get_by_label("Filter").fill(text)
        page.keyboard.press("Enter")
        expect(page.locator("#sites td:first-child")).to_have_count(row_count)
        expect(page.get_by_label("Filter")).to_have_value(text)

    page.evaluate("sites.scrollTo(80, 0); window.scrollTo(0, 700)")
    wait_for_refresh(page)
    assert page.evaluate("[sites.scrollLeft, window.scrollY]") == [80, 700]


def wait_for_refresh(page):
    time_label = page.locator("#time")
    expect(time_label).not_to_have_text(time_label.inner_text(), timeout=60_000)


def test_refresh_keeps_the_selection_the_focus_and_typed_text(dashboard, page):
    sign_in(page, *dashboard)
    page.get_by_label("Filter").fill("unsent")
    page.get_by_role("link", name="Rejected").focus()
    page.evaluate("getSelection().selectAllChildren(nodes.querySelector('td'))")
    wait_for_refresh(page)
    assert page.evaluate("getSelection().toString()").strip() == "coordinator-1"
    expect(page.get_by_role("link", name="Rejected")).to_be_focused()
    expect(page.get_by_label("Filter")).to_have_value("unsent")


def test_updated_node_equals_the_next_one(dashboard, page):
    sign_in(page, *dashboard)
    pieces = ["a", " ", "<p>x</p>", "<p class='c'>y<b>z</b></p>", "<i></i>"]
    pieces += [f"<p id='key-{number}'>{number}</p>" for number in range(4)]
    generator = random.Random(0)
    documents = [
        "".join(generator.choices(pieces, k=generator.randrange(9))) for _ in range(300)
    ]
    actual, expected = page.evaluate(
        """documents => {
            const parse = (html) => Object.assign(document.createElement("div"), {innerHTML: html});
            const node = parse("");
            return [
                documents.map((html) => { updateNode(node, parse(html)); return node.innerHTML; }),
                documents.map((html) => parse(html).innerHTML),
            ];
        }""",
        documents,
    )
    assert actual == expected


def test_first_screen_of_a_phone_names_a_dead_node(alliance, dashboard, page):
    url, token = dashboard
    page.set_viewport_size({"width": 360, "height": 640})
    sign_in(page, f"{url}/sign-in", f" {token} ")
    with alliance.kill_processes("storage-2"):
        alert = page.locator("#unhealthy")
        expect(alert).to_contain_text("storage-2 is unavailable", timeout=60_000)
        expect(alert).to_be_in_viewport(ratio=1)
    expect(alert).to_be_hidden(timeout=180_000)


def test_session_over_tls_is_secure_and_expires(alliance, dashboard, page):
    node = alliance.directory / "storage-1"
    flags = ["--tls-certificate", node / "certificate.pem"]
    flags += ["--tls-key", node / "key.pem", "--session-lifetime", "10s"]
    with alliance.start_server("auditor", "dashboard", *flags) as url:
        assert url.startswith("https://")
        sign_in(page, url, dashboard[1])
        assert page.context.cookies()[0]["secure"]
        expect(page.get_by_label("Token")).to_be_visible(timeout=60_000)


def test_recall_and_rejection_are_shown_and_replace_the_sample(alliance, page):
    input_path = alliance.directory / "input.npz"
    # Another site's class counts would be a fall against this site's last fit.
    run_cirrus(
        "simulate",
        "--table=scans",
        "--site=5",
        "--patients=30000",
        "--output",
        input_path,
    )
    flags = ["--table=scans", f"--input={input_path}", "--one-row-per-patient"]
    alliance.run_at_site(5, "train", *flags)
    flags = ["--table=scans", "--release-id=suspect", "--json"]
    release = json.loads(alliance.run_at_site(5, "publish", *flags))[0]
    generator_id = release["generator_id"]
    with alliance.start_server("auditor", "dashboard") as url:
        sign_in(page, url, read_token(alliance))
        sample = page.get_by_role("heading", name="Sample of scans")
        expect(sample).to_contain_text("suspect of site-5", timeout=60_000)

        flags = ["--site=site-5", f"--generator={generator_id}", "--reason=<b>stamp"]
        alliance.run_as("operator", "alliance", "recall", *flags)
        with pytest.raises(subprocess.CalledProcessError):
            alliance.run_at_site(5, "publish", "--table=scans", "--release-id=blocked")
        time_pattern = r"20\d\d-\d\d-\d\d \d\d:\d\d:\d\d UTC"
        for pattern in [
            rf"generator {generator_id} of site-5, {time_pattern}\s*<b>stamp",
            rf"release blocked, generator {generator_id[:12]}, {time_pattern}",
        ]:
            expect(page.locator("#rejections")).to_contain_text(
                re.compile(pattern), timeout=60_000
            )
        expect(sample).not_to_contain_text("suspect", timeout=60_000)


def test_outage_replaces_every_figure_while_the_filter_has_the_focus(
    alliance, dashboard, page
):
    sign_in(page, *dashboard)
    page.get_by_label("Filter").fill("site")
    health = page.locator("#health")
    with alliance.kill_processes("storage"):
        expect(health).to_contain_text("0 of 3 storage nodes answer", timeout=60_000)
        expect(page.get_by_label("Filter")).to_be_focused()
        expect(page.get_by_label("Filter")).to_have_value("site")
        alliance.kill_process("coordinator")
        expect(health).to_contain_text("no leader answers", timeout=60_000)
        for outdated in ["works", "healthy", "online", "Pool version", "1970-"]:
            expect(page.locator("main")).not_to_contain_text(outdated)
    alliance.run_as("operator", "alliance", "status", "--wait=3m")
    expect(page.get_by_label("Filter")).to_have_value("site", timeout=60_000)


def test_failed_refresh_hides_the_health_until_the_next_answer(dashboard, page):
    sign_in(page, *dashboard)
    page.route("**/*", lambda route: route.fulfill(status=502, body="bad gateway"))
    page.evaluate("refreshOrWarn()")
    expect(page.locator("#stale")).to_be_visible(timeout=60_000)
    expect(page.locator("#health")).to_be_hidden()
    page.set_viewport_size({"width": 360, "height": 640})
    page.locator("#sites").scroll_into_view_if_needed()
    expect(page.locator("#stale")).to_be_in_viewport(ratio=1)
    page.unroute("**/*")
    page.evaluate("refreshOrWarn()")
    expect(page.locator("#health")).to_be_visible(timeout=60_000)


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
def overview(own_alliance, page):
    node = own_alliance.directory / "storage-1"
    flags = ["--tls-certificate", node / "certificate.pem"]
    flags += ["--tls-key", node / "key.pem"]
    with own_alliance.start_server("auditor", "dashboard", *flags) as url:
        assert url.startswith("https://")
        sign_in(page, url, read_token(own_alliance))
        yield page


def expect_text(page, selector, text):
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
    expect(overview.locator("#site-row-site-1 td:nth-child(4)")).to_have_text(
        str(BATCH_COUNT // SITE_COUNT - 1)
    )


def test_long_site_name_needs_no_sideways_scrolling(overview):
    overview.set_viewport_size({"width": 1280, "height": 800})
    assert overview.evaluate("""() => {
        sites.querySelector('td').textContent = 'w'.repeat(64);
        return [sites, tables].every(section => section.scrollWidth <= section.clientWidth);
    }""")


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
        expect_text(overview, "#node-row-storage-1 .warning", "at the latest version")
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
