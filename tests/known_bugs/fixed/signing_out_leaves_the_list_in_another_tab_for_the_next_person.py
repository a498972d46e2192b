"""An officer has a list of patients in one tab of the console, and signs out in another. The next person at that browser must not see the list.

With `control`, she signs out in the tab that has the list."""

import logging
import re
import shutil
import sys
import threading

import oidc_provider_mock
from harness import Cluster, need, run
from playwright.sync_api import expect, sync_playwright
from werkzeug.serving import make_server

SETTINGS = """
[oidc]
issuer = "http://127.0.0.1:{port}"
client_id = "tamsin"
client_secret = "oidc.secret"
roles_claim = "groups"
roles = {{ office = ["erase"] }}
"""
SIGN_IN = "Sign in with your hospital account"


def sign_in(tab, name):
    tab.get_by_role("button", name=SIGN_IN).click()
    tab.get_by_role("button", name=name).click()
    expect(tab.locator("#caller")).to_have_text(name)


def check() -> str:
    logging.disable(logging.WARNING)
    expect.set_options(timeout=30_000)
    users = [oidc_provider_mock.User(sub="Ann", claims={"name": "Ann", "groups": ["office"]})]
    provider = make_server("127.0.0.1", 0, oidc_provider_mock.app(user_claims=users), threaded=True)
    threading.Thread(target=provider.serve_forever, daemon=True).start()
    c = Cluster(1, 1)
    c.kill("site-1")
    (c.dir / "site-1/oidc.secret").write_text("hush")
    with open(c.dir / "site-1/site.toml", "a") as file:
        file.write(SETTINGS.format(port=provider.server_port))
    c.start("site-1")
    url = c.nodes["site-1"]["url"]
    with sync_playwright() as playwright:
        chromium = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        browser = chromium.new_context(ignore_https_errors=True)
        # The provider's page takes its style from the internet.
        browser.route(re.compile(r"^https://(?!127\.0\.0\.1)"), lambda route: route.abort())
        first, second = browser.new_page(), browser.new_page()
        first.goto(url)
        sign_in(first, "Ann")
        first.get_by_role("link", name="Erase", exact=True).click()
        first.get_by_label("Patient ids").fill("MRN-471108")
        second.goto(url)
        expect(second.locator("#caller")).to_have_text("Ann")
        used = first if "control" in sys.argv else second
        with first.expect_event("load"):
            used.locator("#sign-out").click()
        for tab in (first, second):
            expect(tab.get_by_role("button", name=SIGN_IN)).to_be_visible()
        # Going to the provider's page would itself wipe the list, so the next person brings a token.
        first.get_by_text("I have a token instead").click()
        first.get_by_label("Access token").fill(c.auth["site-1"]["Authorization"].split()[1])
        first.keyboard.press("Enter")
        first.get_by_role("link", name="Erase", exact=True).click()
        shown = first.get_by_label("Patient ids").input_value()
    need(not shown, f"BUG: Ann has signed out, and the next person is shown her list: {shown}")
    return "ok"


run(check)
