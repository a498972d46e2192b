"""A link's draft waits at a hospital for 73 hours. The first page of that hospital's console must count it as overdue.

With `control`, the request itself is late too."""

import glob
import os
import shutil
import sys

from common import cli, erase, put, rows
from harness import Cluster, need, run
from playwright.sync_api import sync_playwright


def check() -> str:
    c = Cluster(3, 1)
    put(c, "site-1", rows("A-1001", [1, 2]))
    put(c, "site-2", rows("B-2002", [1, 2]))
    c.settle()
    if "control" in sys.argv:
        # The erasure stays open while a chart that may be the patient's waits in a draft.
        for site, chart in [("site-1", "A-1001"), ("site-2", "B-2002")]:
            c.ask(site, "/v1/charts", {"charts": [{"id": chart, "numbers": ["N-9434765919"]}]})
        erase(c, "site-1", "B-2002", wait="fenced")
    else:
        erase(c, "site-1", "B-2002")
        token = cli("token", "create", c.dir / "site-1", "feed", "--role", "load")[1].split()[0]
        link, feed = {"links": [["A-1001", "B-2002"]]}, {"Authorization": f"Bearer {token}"}
        c.until("the link is taken", lambda: c.call("site-1", "/v1/links", link, auth=feed).status == 200, 20)
    drafts = c.ask("site-1", "/v1/drafts")["drafts"]
    need(drafts, "set-up: no draft waits")
    c.kill(*c.running)
    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    os.environ.update(LD_PRELOAD=library, FAKETIME="+73h", FAKETIME_DONT_FAKE_MONOTONIC="1")
    c.start(*c.hubs, *c.sites)
    del os.environ["LD_PRELOAD"]
    account = c.ask("site-1", "/v1/erasures/export?from=2020-01-01T00:00:00Z&to=2100-01-01T00:00:00Z")
    need(account["overdue"] == 1, f"set-up: the export says {account}")
    with sync_playwright() as playwright:
        chromium = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = chromium.new_page(ignore_https_errors=True)
        page.goto(c.nodes["site-1"]["url"])
        page.get_by_label("Access token").fill(c.auth["site-1"]["Authorization"].split()[1])
        page.keyboard.press("Enter")
        page.get_by_text("to decide").wait_for()
        tile = page.locator(".tile", has=page.get_by_text("Overdue", exact=True)).inner_text()
    need(
        "nothing is late" not in tile, f"BUG: the export has an overdue request, and the console says: {tile}"
    )
    need(f"counting {len(drafts)} draft" in tile, f"BUG: the draft is not counted: {tile}")
    return "ok"


run(check)
