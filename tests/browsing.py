"""A browser, federations to point it at, and the steps that a privacy officer takes in the console."""

import csv
import re
import shutil

import pytest
from federation import PATIENCE_SECONDS, ROOT, tamsin
from playwright.sync_api import Page, expect, sync_playwright

expect.set_options(timeout=1000 * PATIENCE_SECONDS)

HOSPITALS = {"site-1": "Northfield General", "site-2": "St Mary's", "site-3": "Riverside Infirmary"}
NORTHFIELD = "Northfield General (site-1)"
NAME_FLAGS = [f"--name={site}={name}" for site, name in HOSPITALS.items()]
JARGON = re.compile(r"shard|slice|checkpoint|digest|ledger|\bhubs?\b|fenced|version", re.IGNORECASE)


@pytest.fixture
def time_zone():
    """The browser's. A test sets another by parametrizing this name."""
    return "UTC"


@pytest.fixture
def page(time_zone):
    """Fails the test on a script error, a breach of the content security policy, or a request to another host."""
    faults = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(
            ignore_https_errors=True, viewport={"width": 1280, "height": 860}, timezone_id=time_zone
        )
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
    plan = ["--learner", "mlp", "--shards", "4", "--slices", "8", "--lease", "1s"]
    net = federation(3, *plan, *NAME_FLAGS).start()
    for number, site in enumerate(net.sites, 1):
        net.load(site, ["MRN-everywhere", *(f"MRN-{number}-{patient}" for patient in range(100))])
    net.settle()
    return net


@pytest.fixture
def local(federation):
    """Hospitals that number their own patients. `100234` at site-1 is `B-77120` at site-2."""
    net = federation(3, "--ids", "local", "--lease", "1s", *NAME_FLAGS)
    with open(net.folder / "site-1/site.toml", "a") as settings:
        settings.write("\n[approval]\nabove = 6\n")
    net.start()
    tamsin("systems", "declare", net.folder / "site-2", "site-2", "--pattern", "B-[0-9]{5}")
    tamsin("systems", "declare", net.folder / "site-1", "site-1", "--pattern", ".{1,12}")
    net.load("site-1", [str(100_200 + patient) for patient in range(100)])
    net.load("site-2", [f"B-{77_100 + patient}" for patient in range(100)])
    net.load("site-3", ["100234"])
    net.persist("site-1", "/v1/links", json={"links": [["100234", "site-2|B-77120"]]})
    net.settle()
    return net


def intercept_requests(page: Page) -> None:
    """Call this before the page loads, if the test will mock a reply. It also blocks other hosts.

    The first route turns interception on, and a page that has loaded already can get one more request past it.
    """
    page.context.route(re.compile(r"^https://(?!localhost|127\.0\.0\.1)"), lambda route: route.abort())


def token_of(net, name, role="erase"):
    return tamsin("token", "create", net.folder / "site-1", name, "--role", role).split()[0]


def sign_in(page, net, token):
    page.goto(net.url("site-1"))
    expect(page.get_by_label("Access token")).to_be_focused()
    page.keyboard.type(token)
    page.keyboard.press("Enter")


def sign_out(page: Page) -> None:
    """Waits for the page to have loaded itself again, which would otherwise interrupt the test's next address."""
    press(page, "button", "Sign out")
    expect(page.get_by_label("Access token")).to_be_focused()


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


def region(page, name):
    return page.get_by_role("region", name=name, exact=True)


def fact(within, name):
    return within.locator(f'dt:text-is("{name}") + dd')


def review(page, ids, reference=""):
    press(page, "link", "Erase")
    page.get_by_label("Case reference").fill(reference)
    page.get_by_label("Patient ids").fill("\n".join(ids))
    press(page, "button", "Review")


def search(page, text):
    page.get_by_role("searchbox").fill(text)
    page.keyboard.press("Enter")


def downloaded(page, button):
    with page.expect_download() as download:
        press(page, "button", button)
    return download.value.path()


def rows_of(path):
    return list(csv.DictReader(path.read_text().splitlines()))


def shoot(page, name):
    """Whatever is worth a picture must also be in the privacy office's words, until a fold is opened."""
    assert not JARGON.findall(page.locator("body").inner_text())
    page.screenshot(path=ROOT / f"target/screenshots/{name}.png", full_page=True, caret="initial")
