"""Anna's number is erased under a case. Bob's chart comes later with that number, and an officer cancels his draft.
A repeat of the request at another hospital, under the same case, must not open the draft again (promise 92).

With `control`, the request is repeated at its own hospital."""

import sys

from common import put, rows
from harness import Cluster, need, run
from lost_ledger_steps import declare

REQUEST = {"patient_ids": ["national|4010232137"], "reference": "DSR-1"}


def check() -> str:
    c = Cluster(2, 1, "--ids", "local")
    declare(c, "national")
    put(c, "site-1", rows("bob", [1, 2]))
    c.ask("site-1", "/v1/erasures", REQUEST, expect=202)
    charts = [{"id": "bob", "numbers": REQUEST["patient_ids"]}]
    (draft,) = c.ask("site-1", "/v1/charts", {"charts": charts})["drafts"]
    c.ask("site-1", f"/v1/drafts/{draft}/cancel", {})
    c.ask("site-1" if "control" in sys.argv else "site-2", "/v1/erasures", REQUEST, expect=202)
    need(not c.ask("site-1", "/v1/drafts")["drafts"], "BUG: a repeat opened a cancelled draft")
    return "ok"


run(check)
