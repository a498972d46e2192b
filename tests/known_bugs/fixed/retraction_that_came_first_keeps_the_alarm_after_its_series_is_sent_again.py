"""Anna's only reading in the first export is `entered-in-error`, and the next increment has her real ones. The disk is lost.
By promises 33 and 171, sending the same series again must end `records_missing`. With `encounter`, her Encounter was
cancelled at first, and reinstated later.

With `control`, the first night's load is left out."""

import shutil
import sys
import time

from fhir_series import export, load, person, pulse, since
from fhir_stay import stay
from harness import Cluster, need, run

CONTROL = "control" in sys.argv


def check() -> str:
    c = Cluster(1)
    who, visit = person("anna")
    first = (
        [visit | {"status": "entered-in-error"}]
        if "encounter" in sys.argv
        else [visit, pulse("anna", 0.5, 180, status="entered-in-error")]
    )
    full = export(c, "full", 1, "$export", [who, *first, *stay("bob")])
    monday = export(c, "monday", 25, since(1), [visit, pulse("anna", 1.5), pulse("anna", 2.5)])
    need(CONTROL or load(c, full)[:2] == (0, 1), "the full export did not load")
    need(load(c, full, monday)[:2] == (0, 3), "the series did not load")
    c.settle()
    c.kill("site-1")
    shutil.rmtree(c.dir / "site-1/data")
    c.start("site-1")
    c.until("the loss is noticed", lambda: c.total("records_missing"))
    need(load(c, full, monday)[:2] == (0, 3), "the resend did not load")
    c.settle()
    time.sleep(2)
    need(
        not c.total("records_missing"),
        "BUG: the whole series was sent again, and `records_missing` stays true",
    )
    return "ok"


run(check)
