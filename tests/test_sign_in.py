"""Signing in to the console, in Chromium, through `oidc-provider-mock`: an OpenID provider built on Authlib."""

import base64
import hashlib
import json
from collections.abc import Callable
from urllib.parse import parse_qs, urlsplit

import pytest
from browsing import review
from federation import ROOT, Federation, eventually
from identity_provider import (
    ANN,
    BOB,
    FROM_CONSOLE,
    NAMESAKE,
    NO_ROLE,
    base64url,
    begin,
    call,
    callback_for,
    expect_refusal,
    session_cookies,
    sign_in,
    start_button,
    trail,
)
from playwright.sync_api import Page, expect


def test_people_sign_in_with_their_roles_and_sign_out(hospital, provider, browser):
    net = hospital()
    net.load("site-1", [f"MRN-{number}" for number in range(20)])
    ann = sign_in(browser(), net, ANN)
    expect(ann.get_by_role("banner")).to_contain_text("St Mary's")
    ann.screenshot(path=ROOT / "target/screenshots/signed-in.png")
    (cookie,) = session_cookies(ann)
    assert (cookie["httpOnly"], cookie["secure"], cookie["sameSite"]) == (True, True, "Strict")

    # This provider does not check PKCE, so the test does it in its place.
    asked, redeemed = provider.seen["/oauth2/authorize"], provider.seen["/oauth2/token"]
    assert asked["code_challenge"] == base64url(hashlib.sha256(redeemed["code_verifier"].encode()).digest())
    assert (asked["code_challenge_method"], provider.secret) == ("S256", "hush")

    status, receipts = call(ann, "/v1/erasures?wait=complete", {"patient_ids": ["MRN-1"]})
    assert status == 202
    erasure = net.persist("site-1", f"/v1/erasures/{receipts['erasures'][0]['id']}")
    assert erasure["requested_by"] == f"oidc:{ANN}"

    provider.rotate_key()
    bob = sign_in(browser(), net, BOB)
    expect(bob.get_by_role("link", name="Requests")).to_be_visible()
    expect(bob.get_by_role("link", name="Erase")).to_have_count(0)
    assert call(bob, "/v1/erasures", {"patient_ids": ["MRN-2"]})[0] == 403
    expect(bob.get_by_role("cell", name="Ann Officer")).to_be_visible()

    ann.get_by_role("button", name="Sign out").click()
    expect(start_button(ann)).to_be_focused()
    ann.screenshot(path=ROOT / "target/screenshots/sign-in-provider.png")
    assert session_cookies(ann) == []
    ann.context.add_cookies([cookie])
    assert call(ann, "/v1/me")[0] == 401
    assert call(bob, "/v1/me")[0] == 200
    eventually(lambda: trail(net, "signed_out") == [f"oidc:{ANN}"])
    assert trail(net, "signed_in") == [f"oidc:{ANN}", f"oidc:{BOB}"]


def test_a_tab_acts_for_nobody_else_who_signs_in_beside_it(
    hospital: Callable[..., Federation], browser: Callable[[], Page]
) -> None:
    net = hospital()
    ann, namesake = (sign_in(browser(), net, person) for person in (ANN, NAMESAKE))
    review(ann, ["MRN-1"])
    expect(ann.get_by_role("button", name="Erase 1 patient")).to_be_visible()
    with ann.expect_event("load"):
        ann.context.add_cookies(session_cookies(namesake))
    expect(ann.locator("#caller")).to_have_attribute("title", f"Recorded as oidc:{NAMESAKE}")
    expect(ann.get_by_label("Patient ids")).to_have_value("")


def test_the_second_approver_is_another_person_and_not_another_session(hospital, browser):
    net = hospital("[approval]\nabove = 1")
    ann, again, namesake = (sign_in(browser(), net, person) for person in [ANN, ANN, NAMESAKE])
    draft = call(ann, "/v1/erasures", {"patient_ids": ["MRN-1", "MRN-2"]})[1]["draft"]
    assert call(again, f"/v1/drafts/{draft}/approve", {})[1]["type"].endswith("own-draft")
    assert call(namesake, f"/v1/drafts/{draft}/approve", {})[0] == 202


def test_a_person_without_a_role_and_one_who_cancels_are_told_so(hospital, browser):
    net, page = hospital(), browser()
    begin(page, net).get_by_role("button", name=NO_ROLE).click()
    expect_refusal(page, "Your account has no role")
    begin(page, net).get_by_role("button", name="Deny").click()
    expect_refusal(page, "cancelled")
    eventually(lambda: trail(net, "refused") == [f"oidc:{NO_ROLE}", None])


def test_forged_and_replayed_callbacks_sign_nobody_in(hospital, provider, browser):
    net = hospital()
    owner, victim = begin(browser(), net), browser()
    provider_page, attempt = owner.url, owner.context.cookies(net.url("site-1"))
    callback = callback_for(provider_page, ANN, provider)

    # Another browser's callback, with no sign-in under way here and then with one.
    victim.goto(callback)
    expect_refusal(victim, "not started in this browser")
    state = parse_qs(urlsplit(begin(victim, net).url).query)["state"][0]
    victim.goto(callback)
    expect_refusal(victim, "not started in this browser")

    # Under the right state: a code that was made up, and one that was issued to another browser.
    for stolen in ["?code=guess", callback_for(provider_page, ANN, provider)]:
        code = parse_qs(urlsplit(stolen).query)["code"][0]
        victim.goto(f"{net.url('site-1')}/console/callback?state={state}&code={code}")
        expect_refusal(victim, "did not confirm")

    # It works once, even for somebody who has copied the browser's cookie.
    owner.goto(callback)
    expect(owner.locator("#caller")).to_have_text("Ann Officer")
    victim.context.add_cookies(attempt)
    victim.goto(callback)
    expect_refusal(victim, "did not confirm")


@pytest.mark.parametrize("unsigned", [False, True])
def test_an_id_token_that_the_provider_did_not_sign_is_refused(hospital, provider, browser, unsigned):
    def promote(token):
        header, payload, signature = token.split(".")
        claims = {**json.loads(base64.urlsafe_b64decode(payload + "==")), "groups": ["privacy-office"]}
        if unsigned:
            header, signature = base64url(b'{"alg":"none"}'), ""
        return f"{header}.{base64url(json.dumps(claims).encode())}.{signature}"

    provider.edit_id_token = promote
    page = begin(browser(), hospital())
    page.get_by_role("button", name=NO_ROLE).click()
    expect_refusal(page, "did not confirm")


def test_another_page_cannot_use_the_session(hospital, provider, browser):
    net = hospital()
    page = sign_in(browser(), net, ANN)
    # Another port of the console's host is the same site to a browser, so SameSite does not help here.
    neighbour = provider.url.replace("localhost", "127.0.0.1")
    forge = """([url, init]) => fetch(url, {
        method: "POST", credentials: "include", body: new Blob(['{"patient_ids": ["MRN-1"]}']), ...init
    }).then(() => "sent", () => "stopped")"""
    page.goto(f"{neighbour}/jwks")
    erasures = net.url("site-1") + "/v1/erasures"
    # Playwright grants preflights on the site's behalf while it routes requests, as a careless proxy might.
    assert page.evaluate(forge, [erasures, {"headers": FROM_CONSOLE}]) == "stopped"
    page.evaluate(forge, [erasures, {"mode": "no-cors"}])
    page.evaluate(forge, [net.url("site-1") + "/console/sign-out", {"mode": "no-cors"}])
    assert "cross-site" in page.goto(erasures).text()

    assert net.persist("site-1", "/v1/erasures")["total"] == 0
    page.goto(net.url("site-1"))
    expect(page.locator("#caller")).to_have_text("Ann Officer")


def test_a_session_ends_in_time_whatever_the_browser_keeps(hospital, browser):
    net = hospital('session_lifetime = "10s"')
    page = sign_in(browser(), net, ANN)
    page.context.add_cookies([{**cookie, "expires": -1} for cookie in session_cookies(page)])
    expect(start_button(page)).to_be_visible()
    assert call(page, "/v1/me")[1]["type"].endswith("signed-out")


def test_a_provider_that_is_down_stops_only_new_sign_ins(hospital, provider, browser):
    net = hospital()
    ann = sign_in(browser(), net, ANN)
    provider.stop()
    assert call(ann, "/v1/me")[0] == 200

    net.kill("site-1")
    net.start("site-1").load("site-1", [f"MRN-{number}" for number in range(20)])
    eventually(lambda: net.call("site-1", "/readyz").ok)
    page = browser()
    page.goto(net.url("site-1"))
    start_button(page).click()
    expect_refusal(page, "cannot be reached")
    page.get_by_text("I have a token instead").click()
    page.get_by_label("Access token").fill(net.token("site-1"))
    page.keyboard.press("Enter")
    expect(page.locator("#caller")).to_have_text("admin")
