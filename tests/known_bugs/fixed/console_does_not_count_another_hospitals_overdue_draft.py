"""Every hospital's console must count a link's draft that has waited for 73 hours as overdue, as its export does (promises 87 and 102).

With `control`, the console is that of the draft's hospital."""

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
    erase(c, "site-1", "B-2002")
    token = cli("token", "create", c.dir / "site-1", "feed", "--role", "load")[1].split()[0]
    link, feed = {"links": [["A-1001", "B-2002"]]}, {"Authorization": f"Bearer {token}"}
    c.until("the link is taken", lambda: c.call("site-1", "/v1/links", link, auth=feed).status == 200, 20)
    need(c.ask("site-1", "/v1/drafts")["drafts"], "set-up: no draft waits")
    c.kill(*c.running)
    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    os.environ.update(LD_PRELOAD=library, FAKETIME="+73h", FAKETIME_DONT_FAKE_MONOTONIC="1")
    c.start(*c.hubs, *c.sites)
    del os.environ["LD_PRELOAD"]
    site = "site-1" if "control" in sys.argv else "site-3"
    account = c.ask(site, "/v1/erasures/export?from=2020-01-01T00:00:00Z&to=2100-01-01T00:00:00Z")
    need(account["overdue"] == 1, f"set-up: the export says {account}")
    with sync_playwright() as playwright:
        chromium = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = chromium.new_page(ignore_https_errors=True)
        page.goto(c.nodes[site]["url"])
        page.get_by_label("Access token").fill(c.auth[site]["Authorization"].split()[1])
        page.keyboard.press("Enter")
        page.get_by_text("erased, or held by nobody").wait_for()
        tile = page.locator(".tile", has=page.get_by_text("Overdue", exact=True)).inner_text()
    need("counting 1 draft" in tile, f"BUG: the export has an overdue request, and the console says: {tile}")
    code, said = cli("status", c.dir / site)
    need(code == 4 and "OVERDUE drafts" in said, f"BUG: the status exits with {code}, and says: {said}")
    return "ok"


run(check)
