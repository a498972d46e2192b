"""Identity providers that fail, hang or write unusual tokens, and what a person sees after signing in."""

import base64
import json
import threading
from collections.abc import Callable

import pytest
import requests
from browsing import press, review
from federation import Federation
from flask import request
from identity_provider import ANN, NAMESAKE, Provider, begin, expect_refusal, sign_in, start_button
from joserfc import jwt
from joserfc.jwk import RSAKey
from playwright.sync_api import expect


def test_a_token_may_be_unusual_but_must_have_been_issued_to_this_site(hospital, provider, browser):
    net, key = hospital(), RSAKey.generate_key(2048)
    provider.fault = lambda path: {"keys": [key.as_dict(private=False)]} if path == "/jwks" else None
    for changes, is_accepted in [
        ({"updated_at": "2026-03-01T09:30:00.123Z", "email_verified": "true"}, True),
        ({"updated_at": 1_772_357_400}, True),
        ({"aud": ["tamsin", "project-7"], "azp": "tamsin"}, True),
        ({"aud": ["tamsin", "payroll"], "azp": "payroll"}, False),
        ({"aud": ["tamsin", "payroll"]}, False),
        ({"aud": "tamsin", "azp": "payroll"}, False),
        ({"aud": "payroll", "azp": "tamsin"}, False),
    ]:

        def signed_with_changes(token):
            claims = json.loads(base64.urlsafe_b64decode(token.split(".")[1] + "=="))
            return jwt.encode({"alg": "RS256"}, claims | changes, key)

        provider.edit_id_token = signed_with_changes
        page = begin(browser(), net)
        page.get_by_role("button", name=ANN).click()
        if is_accepted:
            expect(page.locator("#caller"), str(changes)).to_have_text("Ann Officer")
        else:
            expect_refusal(page, "did not confirm")


@pytest.mark.parametrize("broken_path", ["/.well-known/openid-configuration", "/oauth2/token"])
@pytest.mark.parametrize("hangs", [False, True])
def test_a_provider_that_fails_or_hangs_is_named_as_the_cause(
    hospital, provider, browser, broken_path, hangs
):
    net, page, mended = hospital(), browser(), threading.Event()

    def fault(path):
        if path != broken_path or mended.is_set():
            return None
        if hangs:
            mended.wait()
        return "<h1>Internal Server Error</h1>", 500

    provider.fault = fault
    try:
        page.goto(net.url("site-1"))
        start_button(page).click()
        if broken_path == "/oauth2/token":
            page.get_by_role("button", name=ANN).click()
        expect_refusal(page, "cannot be reached, or is out of order")
    finally:
        mended.set()
    sign_in(page, net, ANN)


def test_a_providers_own_error_does_not_read_as_a_cancellation(hospital, browser):
    net, page = hospital(), browser()
    for error, saying in [("server_error", "out of order"), ("invalid_scope", "tell the site's operator")]:
        page.goto(f"{net.url('site-1')}/console/callback?error={error}")
        expect_refusal(page, saying)
        assert error in (net.folder / "site-1.log").read_text()


def test_a_list_outlasts_a_session_and_its_certificate_has_names(hospital, browser):
    net = hospital()
    net.load("site-1", [f"MRN-{number}" for number in range(20)])
    page = sign_in(browser(), net, ANN)
    review(page, ["MRN-1"], "DSR-1")
    expect(page.get_by_role("button", name="Erase 1 patient")).to_be_visible()
    net.kill("site-1")
    net.start("site-1").settle()
    expect(page.get_by_text("Your session has ended")).to_be_visible()
    with page.expect_popup() as tab:
        start_button(page).click()
    tab.value.get_by_role("button", name=ANN).click()
    expect(page.get_by_label("Patient ids")).to_have_value("MRN-1")

    for button in ["Review", "Erase 1 patient"]:
        press(page, "button", button)
    expect(page.get_by_role("status")).to_have_text("1 of 1 erased")
    for button in ["Request ", "Print for the patient's file"]:
        press(page, "button", button)
    printed = page.frame_locator("iframe").locator("body")
    for words in ["Requested byAnn Officer", "Issued by St Mary's (site-1)", "Held bySt Mary's (site-1)"]:
        expect(printed).to_contain_text(words)
    text = printed.text_content()
    assert "oidc:" not in text and text.count("site-1") == text.count("St Mary's (site-1)")


def test_a_list_is_not_kept_for_another_person(hospital, browser):
    page = sign_in(browser(), hospital(), ANN)
    press(page, "link", "Erase")
    page.get_by_label("Patient ids").fill("MRN-1")
    page.context.clear_cookies()
    expect(page.get_by_text("Your list is kept")).to_be_visible()
    with page.expect_popup() as tab:
        start_button(page).click()
    tab.value.get_by_role("button", name=NAMESAKE).click()
    expect(page.locator("#caller")).to_have_attribute("title", f"Recorded as oidc:{NAMESAKE}")
    expect(page.get_by_label("Patient ids")).to_have_value("")


def test_the_access_tokens_lifetime_may_be_text(hospital, provider, browser):
    @provider.app.after_request
    def write_as_text(response):
        if request.path == "/oauth2/token":
            response.set_data(json.dumps(response.get_json() | {"expires_in": "3599"}))
        return response

    sign_in(browser(), hospital(), ANN)


def test_a_site_finds_the_systems_authorities_where_the_environment_says(
    federation: Callable[..., Federation], provider: Provider, monkeypatch: pytest.MonkeyPatch
) -> None:
    net = federation(1)
    with open(net.folder / "site-1/site.toml", "a") as file:
        file.write(f'[oidc]\nissuer = "{provider.url}"\nclient_id = "a"\nroles_claim = "b"\n')
        file.write('roles = { c = ["erase"] }\n')
    monkeypatch.setenv("NO_PROXY", "localhost")

    def sent_to() -> str:
        with requests.Session() as session:
            session.trust_env = False
            url = net.url("site-1") + "/console/sign-in"
            return session.get(url, verify=net.folder / "ca.pem", allow_redirects=False).headers["Location"]

    net.start()
    assert "refused=unreachable" in sent_to()
    net.kill("site-1")
    monkeypatch.setenv("SSL_CERT_FILE", provider.tls[0])
    net.start("site-1")
    assert sent_to().startswith(provider.url)
