"""An OpenID provider, a hospital that uses it, and the steps of signing in through it."""

import base64
import json
import shutil
import threading

import oidc_provider_mock
import pytest
import requests
from browsing import intercept_requests
from federation import PATIENCE_SECONDS
from flask import request
from playwright.sync_api import expect, sync_playwright
from werkzeug.serving import make_server, make_ssl_devcert

expect.set_options(timeout=1000 * PATIENCE_SECONDS)

PEOPLE = {
    "u-1001": {"name": "Ann Officer", "groups": ["staff", "privacy-office"]},
    "u-1002": {"name": "Bob Auditor", "groups": "internal-audit"},
    "u-1003": {"name": "admin", "groups": ["staff", "admin"]},
    "u-1004": {"name": "Ann Officer", "groups": ["privacy-office"]},
}
ANN, BOB, NO_ROLE, NAMESAKE = PEOPLE
FROM_CONSOLE = {"Tamsin-Console": "1"}


def base64url(data):
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


class Provider:
    """Runs over TLS at `localhost`, which to a browser is another site than the console's `127.0.0.1`."""

    def __init__(self, folder):
        self.tls = make_ssl_devcert(str(folder / "provider"), host="localhost")
        self.seen = {}
        # Is given each request's path, and may answer in the provider's place.
        self.fault = lambda path: None
        self.edit_id_token = lambda token: token
        self.server = make_server("127.0.0.1", 0, lambda *call: self.app(*call), True, ssl_context=self.tls)
        self.url = f"https://localhost:{self.server.server_port}"
        self.rotate_key()
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def rotate_key(self):
        """Each instance of the provider makes a signing key of its own."""
        users = [oidc_provider_mock.User(sub=sub, claims=claims) for sub, claims in PEOPLE.items()]
        self.app = oidc_provider_mock.app(require_nonce=True, user_claims=users)
        self.app.before_request(lambda: self.fault(request.path))
        self.app.after_request(self.watch)

    def watch(self, response):
        self.seen[request.path] = request.values.to_dict()
        if request.path == "/oauth2/token" and response.status_code == 200:
            self.secret = request.authorization.password
            tokens = response.get_json()
            response.set_data(json.dumps({**tokens, "id_token": self.edit_id_token(tokens["id_token"])}))
        return response

    def stop(self):
        self.server.shutdown()
        self.server.server_close()


@pytest.fixture
def provider(tmp_path):
    provider = Provider(tmp_path)
    yield provider
    provider.stop()


@pytest.fixture
def hospital(federation, provider):
    """Starts a federation whose site-1 uses the provider, with more settings if given."""

    def start(settings=""):
        net = federation(1, "--name", "site-1=St Mary's")
        (net.folder / "site-1/oidc.secret").write_text("hush\n")
        with open(net.folder / "site-1/site.toml", "a") as file:
            file.write(f"""
                [oidc]
                issuer = "{provider.url}"
                client_id = "tamsin"
                client_secret = "oidc.secret"
                ca = "{provider.tls[0]}"
                roles_claim = "groups"
                roles = {{ privacy-office = ["erase"], internal-audit = ["audit"] }}
                {settings}
            """)
        return net.start()

    return start


@pytest.fixture
def browser():
    """Opens pages that share no cookies, and fails the test on a script error."""
    faults = []
    with sync_playwright() as playwright:
        chromium = playwright.chromium.launch(executable_path=shutil.which("chromium"))

        def new_page():
            page = chromium.new_context(ignore_https_errors=True).new_page()
            page.set_default_timeout(1000 * PATIENCE_SECONDS)
            page.on("pageerror", lambda error: faults.append(error))
            # The provider's page takes its style from the internet.
            intercept_requests(page)
            return page

        yield new_page
    assert faults == []


def start_button(page):
    return page.get_by_role("button", name="Sign in with your hospital account")


def begin(page, net):
    page.goto(net.url("site-1"))
    start_button(page).click()
    expect(page.get_by_role("heading", name="Authorize Client")).to_be_visible()
    return page


def sign_in(page, net, person):
    begin(page, net).get_by_role("button", name=person).click()
    expect(page.locator("#caller")).to_have_text(PEOPLE[person]["name"])
    return page


def expect_refusal(page, saying):
    expect(page.get_by_role("alert")).to_contain_text(saying)
    assert session_cookies(page) == []


def session_cookies(page):
    return [cookie for cookie in page.context.cookies() if cookie["name"].endswith("-session")]


def callback_for(page_url, person, provider):
    """Where the provider would send `person` back to from this page of its own, which no browser has followed."""
    with requests.Session() as session:
        session.trust_env = False
        reply = session.post(page_url, data={"sub": person}, verify=provider.tls[0], allow_redirects=False)
    return reply.headers["Location"]


def call(page, path, body=None):
    """The status and the JSON of a call that a script of the page makes."""
    script = """async ([path, body, headers]) => {
        const reply = await fetch(path, body ? { method: "POST", headers, body: JSON.stringify(body) } : { headers });
        return [reply.status, await reply.json()];
    }"""
    return page.evaluate(script, [path, body, {**FROM_CONSOLE, "Content-Type": "application/json"}])


def trail(net, action):
    """Who is in the audit trail for `action`, in order."""
    events = map(json.loads, net.call("site-1", "/v1/audit-trail").text.splitlines())
    return [event["who"] for event in events if event["action"] == action]
