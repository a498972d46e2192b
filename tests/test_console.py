"""The console in headless Chromium. Screenshots are left in target/screenshots/."""

import re
import shutil
from datetime import UTC, datetime, timedelta

import pytest
from federation import PATIENCE_SECONDS, ROOT, tamsin
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=1000 * PATIENCE_SECONDS)


@pytest.fixture
def page():
    """Fails the test on a script error, a breach of the content security policy, or a request to another host."""
    faults = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(ignore_https_errors=True, viewport={"width": 1280, "height": 860})
        page.set_default_timeout(1000 * PATIENCE_SECONDS)
        page.on("pageerror", lambda error: faults.append(error))
        page.on(
            "console",
            lambda message: "Content Security Policy" in message.text and faults.append(message.text),
        )
        page.on(
            "request",
            lambda sent: ("//127.0.0.1:" not in sent.url or "MRN" in sent.url) and faults.append(sent.url),
        )
        yield page
    assert faults == []


@pytest.fixture
def net(federation):
    net = federation(3, "--learner", "mlp", "--shards", "4", "--slices", "8", "--lease", "1s").start()
    for number, site in enumerate(net.sites, 1):
        net.load(site, ["MRN-everywhere", *(f"MRN-{number}-{patient}" for patient in range(100))])
    net.settle()
    return net


def sign_in(page, net, token):
    page.goto(net.url("site-1"))
    expect(page.get_by_label("Access token")).to_be_focused()
    page.keyboard.type(token)
    page.keyboard.press("Enter")


def press(page, role, name):
    """Reaches a control with the Tab key alone, and presses Enter on it."""
    control = page.get_by_role(role, name=name).first
    expect(control).to_be_visible()
    for _ in range(100):
        if control.evaluate("control => control === document.activeElement"):
            return page.keyboard.press("Enter")
        page.keyboard.press("Tab")
    raise AssertionError(f"the keyboard cannot reach the {role} {name}")


def tile(page, label):
    return page.locator(".tile", has=page.get_by_text(label, exact=True)).locator("strong")


def shoot(page, name):
    page.screenshot(path=ROOT / f"target/screenshots/{name}.png", full_page=True, caret="initial")


def test_from_a_registry_file_to_a_certificate_by_keyboard(page, net, tmp_path):
    sign_in(page, net, net.token("site-1"))
    press(page, "link", "Erase")
    registry = tmp_path / "registry.csv"
    registry.write_text(
        '\ufeffname,patient_id\r\n"Doe, J",MRN-everywhere\r\nRoe,MRN-2-7\r\nPoe,<b>MRN</b>\r\nRoe,MRN-2-7\r\n'
    )
    page.get_by_label("Or a registry file").set_input_files(registry)
    shoot(page, "name")
    press(page, "button", "Review")
    expect(tile(page, "Patients")).to_have_text("3")
    expect(page.get_by_role("row", name="MRN-everywhere").get_by_role("cell").nth(1)).to_have_text("8")
    expect(page.get_by_role("cell", name="<b>MRN</b>")).to_be_visible()
    assert net.persist("site-1", "/v1/erasures")["total"] == 0
    shoot(page, "review")

    press(page, "button", "Erase 3 patients")
    expect(page.get_by_role("status")).to_contain_text("3 of 3 complete")
    assert net.persist("site-2", "/v1/placements", json={"patient_ids": ["MRN-2-7"]}) == {"placements": [[]]}
    shoot(page, "watch")

    press(page, "button", "Request ")
    dialog = page.get_by_role("dialog")
    expect(dialog.get_by_text("Before", exact=True)).to_have_count(3)
    shoot(page, "request")
    with page.expect_download() as download:
        press(page, "button", "Download certificate")
    tamsin("verify", download.value.path(), "--trust", net.folder / "trust.json")
    press(page, "button", "Print")
    expect(page.frame_locator("iframe").locator("body")).to_contain_text(
        net.erase("site-1", ["MRN-everywhere"])[0]
    )
    page.keyboard.press("Escape")
    expect(page.get_by_role("button", name="Request ").first).to_be_focused()

    press(page, "link", "Requests")
    with page.expect_download() as download:
        press(page, "button", "Export")
    assert len(download.value.path().read_text().splitlines()) == 1 + 3


def test_a_blocked_request_stays_first_among_100_000(page, net):
    before = [f"MRN-old-{number}" for number in range(50_000)]
    net.erase("site-1", before, wait="complete")
    net.kill("site-3")
    (blocked,) = net.erase("site-2", ["MRN-everywhere"])
    net.erase("site-1", [f"MRN-new-{number}" for number in range(49_999)], wait="complete")

    sign_in(page, net, net.token("site-1"))
    first = page.locator("tbody tr").first
    for text in [blocked[:12], "site-3 · away", "71 h", "left"]:
        expect(first).to_contain_text(text)
    expect(tile(page, "Blocked")).to_have_text("1")
    shoot(page, "requests")

    # The console goes by the hub's clock, which cannot be wound forward, so its word is changed on the way.
    def four_days_later(route):
        network = net.persist("site-1", "/v1/network")
        route.fulfill(
            json={**network, "as_of": (datetime.now(UTC) + timedelta(days=4, minutes=30)).isoformat()}
        )

    page.route("**/v1/network", four_days_later)
    expect(first).to_contain_text("overdue by 24 h")
    page.unroute_all(behavior="wait")

    page.get_by_role("button", name="Next").press("Enter")
    expect(page.get_by_text("26–50 of 100,000")).to_be_visible()
    expect(page.get_by_role("button", name="Next")).to_be_focused()
    expect(page.locator("tbody tr")).to_have_count(25)

    page.get_by_role("searchbox").fill("MRN-old-4242")
    page.keyboard.press("Enter")
    expect(page.locator("tbody tr")).to_have_text([re.compile(net.erase("site-1", ["MRN-old-4242"])[0][:12])])
    page.get_by_role("searchbox").fill("MRN-1-1")
    page.keyboard.press("Enter")
    expect(page.get_by_text("No erasure has been requested under that id.")).to_be_visible()

    press(page, "link", "Network")
    expect(tile(page, "Hospitals online")).to_have_text("2 of 3")
    expect(page.locator(".hospitals .away")).to_contain_text("owes 1")
    expect(page.locator(".hospitals .away").get_by_role("img")).to_have_accessible_name(
        "0 serving, 0 rolled back, 4 withdrawn"
    )
    shoot(page, "network")
    net.start("site-3")
    expect(tile(page, "Complete")).to_have_text("100,000")
    press(page, "button", "Shard 0: serving")
    expect(page.get_by_role("dialog").get_by_role("listitem")).to_have_count(8)

    net.kill("hub-1")
    expect(page.locator("#notice")).to_contain_text("This page may be out of date")


def test_sign_in_follows_roles_and_revocation(page, federation):
    net = federation(1).start()
    make = lambda role: tamsin("token", "create", net.folder / "site-1", role, "--role", role).split()[0]
    for token, complaint in [("guess", "did not accept"), (make("predict"), "needs the role")]:
        sign_in(page, net, token)
        expect(page.get_by_role("alert")).to_contain_text(complaint)
    shoot(page, "sign-in")

    sign_in(page, net, make("audit"))
    expect(page.get_by_role("link")).to_have_text(["Requests", "Network"])
    tamsin("token", "revoke", net.folder / "site-1", "audit")
    expect(page.get_by_label("Access token")).to_be_visible()


def test_registry_files_are_read_exactly_or_refused(page, federation):
    page.goto(federation(1).start().url("site-1"))
    read = "async text => { try { return (await import('./registry.js')).patientIds(text) } catch (e) { return e.message } }"
    assert page.evaluate(read, " a \n\nb\r\na") == ["a", "b"]
    assert page.evaluate(read, 'x;Patient_ID\n1;" a;""b"" "\n') == [' a;"b" ']
    for ambiguous, line in [
        ("a\nb,c", 2),
        ("mrn,name\na,b", 1),
        ('a\n"b', 2),
        ("patient_id,x\n,1", 2),
        ("é" * 65, 1),
    ]:
        assert f"line {line} " in page.evaluate(read, ambiguous)
