"""An officer erases a patient under case-1. The site then goes back to a backup while the ledger is lost, so that request's line is gone. During the halt, the officer asks for the same patient under case-2, gets 503, and sends that again after the recovery.
The export must show case-2 only as a repeat, with its own time (promises 65 and 150).

With `control`, case-2 is first sent after the recovery."""

import csv
import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import back_up, halted, recover, restore, status, trail, within

EXPORT = "/v1/erasures/export?from=2020-01-01T00:00:00Z&to=2100-01-01T00:00:00Z&format=csv"


def check() -> str:
    c = Cluster(3, 1, "--lease", "2s")
    put(c, "site-1", rows("anna", [1, 2]) + rows("bert", [1, 2], hr=90))
    erase(c, "site-3", "earlier")
    # The backup's trail then ends with a start, which must not pass for that of the run after the restore.
    c.kill("site-3")
    c.start("site-3")
    c.settle()
    c.kill("site-3")
    backup = back_up(c, "site-3")
    c.start("site-3")
    first, second = ({"patient_ids": ["anna"], "reference": case} for case in ("case-1", "case-2"))
    erasure = c.ask("site-3", "/v1/erasures?wait=complete", first, expect=202)["erasures"][0]["id"]
    accepted_at = status(c, "site-3", erasure)["accepted_at"]
    c.kill("hub-1", "site-3")
    restore(c, "hub-1")
    restore(c, "site-3", backup)
    c.start("hub-1", "site-3")
    halted(c, "site-3")
    if "control" not in sys.argv:
        need(c.call("site-3", "/v1/erasures", second).status == 503, "set-up: the halt refuses nothing")
    recover(c)
    c.settle()
    within(5, lambda: any(event["action"] == "request_recovered" for event in trail(c, "site-3")))
    c.ask("site-3", "/v1/erasures", second, expect=202)
    export = c.until("the export", lambda: (r := c.call("site-3", EXPORT)).status != 503 and r)
    lines = [line for line in csv.DictReader(export.body.decode("utf-8-sig").splitlines()) if line["reference"] == "case-2"]
    need(lines, "set-up: the export lacks case-2")
    need(all(line["accepted_at"] != accepted_at for line in lines), "BUG: the export dates case-2 before it was made")
    return "ok"


run(check)
