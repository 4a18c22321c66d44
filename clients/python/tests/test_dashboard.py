"""Uses `cirrus dashboard` in a real browser."""

import re
import shutil
from pathlib import Path

import pytest
import urllib3
from playwright.sync_api import expect, sync_playwright


@pytest.fixture(scope="module")
def dashboard(alliance):
    with alliance.start_server("auditor", "dashboard") as url:
        yield url, (alliance.directory / "auditor" / "dashboard.token").read_text()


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
    assert set(name_pattern.findall(alerts)) <= set(name_pattern.findall(metrics))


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

    page.evaluate("sites.scrollTo(80, 0); window.scrollTo(0, 700); sites.isOld = true")
    expect(page.locator("#sites")).not_to_have_js_property(
        "isOld", True, timeout=60_000
    )
    assert page.evaluate("[sites.scrollLeft, window.scrollY]") == [80, 700]


def test_session_over_tls_is_secure_and_expires(alliance, dashboard, page):
    node = alliance.directory / "storage-1"
    flags = ["--tls-certificate", node / "certificate.pem"]
    flags += ["--tls-key", node / "key.pem", "--session-lifetime", "10s"]
    with alliance.start_server("auditor", "dashboard", *flags) as url:
        assert url.startswith("https://")
        sign_in(page, url, dashboard[1])
        assert page.context.cookies()[0]["secure"]
        expect(page.get_by_label("Token")).to_be_visible(timeout=60_000)
