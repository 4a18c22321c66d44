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


def test_page_requires_sign_in_and_loads_no_external_asset(dashboard):
    url, token = dashboard
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(
            executable_path=shutil.which("chromium")
        ).new_page()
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
