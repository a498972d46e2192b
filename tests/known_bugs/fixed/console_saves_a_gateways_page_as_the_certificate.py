"""A gateway in front of the site answers with a page of its own and the status 200. The console must neither save nor print it.

With `control`, the gateway passes everything on."""

import shutil
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from common import erase, put, rows
from harness import Cluster, need, run
from playwright.sync_api import sync_playwright

PAGE = b"<html><h1>Please sign in to the hospital's gateway</h1></html>"


def gateway_of(c):
    class Gateway(BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_GET(self):
            if "control" not in sys.argv and ("/certificate" in self.path or "/export?" in self.path):
                status, headers, body = 200, {"Content-Type": "text/html"}, PAGE
            else:
                auth = {"Authorization": self.headers.get("Authorization", "")}
                status, headers, body = c.call("site-1", self.path, auth=auth)
            self.send_response(status)
            self.send_header("Content-Type", headers.get("Content-Type", "text/plain"))
            self.end_headers()
            self.wfile.write(body)

    server = ThreadingHTTPServer(("127.0.0.1", 0), Gateway)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def check() -> str:
    c = Cluster(1, 1)
    put(c, "site-1", rows("MRN-471108", [1, 2]))
    [request] = erase(c, "site-1", "MRN-471108")
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        downloads = []
        page.on("download", lambda download: downloads.append(download))
        page.goto(f"{gateway_of(c)}/console/")
        page.get_by_label("Access token").fill(c.auth["site-1"]["Authorization"].split()[1])
        page.keyboard.press("Enter")

        def outcomes():
            return page.locator(".error:not(:empty)").count() + len(downloads)

        page.get_by_role("button", name="Export").click()
        c.until("a file or an error", lambda: outcomes() >= 1)
        page.get_by_role("button", name=f"Request {request['id']}").click()
        page.get_by_role("button", name="Download certificate").click()
        c.until("another file or error", lambda: outcomes() >= 2)
        page.get_by_role("button", name="Print for the patient's file").click()
        c.until("the press has ended", lambda: not page.locator("[aria-busy]").count())
        is_printed = page.locator("iframe").count() > 0
        wrong = [file.suggested_filename for file in downloads if file.path().read_bytes() == PAGE]
    need(not wrong, f"BUG: the gateway's page was saved as {wrong}")
    need(is_printed == ("control" in sys.argv), f"BUG: a page was printed: {is_printed}")
    return "ok"


run(check)
