"""Anna is admitted just before the nightly export, and her only reading so far is `entered-in-error`. The
next increment has her real readings. The disk is lost, and the job sends the very same series again.
The site has all that was confirmed, but `records_missing` stays true until a write-off. So it is if her
Encounter was cancelled when first loaded, and reinstated later (`encounter`).

Promises 33 and 171; none of the runbook's exceptions applies.
Cause: `Past::take_rows` (fhir/src/past.rs) withdraws a made-up hour 0 only while the stay has no values.
The site keeps that as a removed hour in the checksum for good, and a resend's empty hour 0 does not bring
it back.
Right: the alarm ends, as it does with `control`, where the first night's load is left out.

d5d8d780 has it too."""

from common import *
from fhir_series import export, load, person, pulse, since
from fhir_stay import stay


def check():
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
