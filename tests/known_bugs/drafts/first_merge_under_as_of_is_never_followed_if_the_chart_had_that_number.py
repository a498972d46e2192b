"""Under a nightly `--as-of`, a first merge is never followed if it names a number that the chart already had (promises 37 and 67).

Anna has two charts at one hospital, both with her national number. The hospital then merges them, and the survivor names
the duplicate by that number. Nothing was ever undone, and every load exits with 0. Yet erasing her leaves the duplicate's
records stored, in a draft, however many nights have sent the merge. With `mrn`, the number is the duplicate's record
number, which the survivor got a night before the merge.

`admit` in protocol/src/hub/chart_versions.rs gives each identifier of a version with an assumed time the weaker of its
stored and its new relation, and `Number` is weaker than `Merged`. It would be right to hold back only what the chart has
lost, or else for the load to say that the merge is not in force.

With `control`, the loads have no `--as-of`."""

import datetime as dt
import sys

from common import cli, erase, say
from fhir_people import NATIONAL, at, export, is_held, national_federation, outcome, patient
from harness import need, run
from lost_ledger_steps import within


def check() -> str:
    c, is_mrn = national_federation(1), "mrn" in sys.argv
    system, value = number = ("MRN", "A-5521") if is_mrn else (NATIONAL, "4821390755")
    merge = {"type": "replaces", "other": {"identifier": {"system": system, "value": value}}}
    for night, links in enumerate([[], [merge], [merge]]):
        charts = patient("anna", "1950-03-04", number, links=links), patient("anna2", "1950-03-04", number)
        time = dt.datetime.now(dt.UTC) - dt.timedelta(days=2 - night)
        flags = ["--fhir-id-system", at("site-1", "")[:-1], *(["--system", "MRN=site-1"] if is_mrn else [])]
        flags += [] if "control" in sys.argv else ["--as-of", time.isoformat()]
        code, said = cli("load", c.dir / "site-1", *export(c.dir.parent / f"night-{night}", *charts), *flags)
        need(code == 0, f"set-up: {said}")
    (receipt,) = erase(c, "site-1", at("site-1", "anna"), wait="fenced")
    is_gone = within(8, lambda: not is_held(c, "site-1", at("site-1", "anna2")))
    say(outcome(c, "site-1", receipt), c.total("records"), "records")
    (request,) = c.ask("site-1", "/v1/erasures/find", {"patient_ids": [at("site-1", "anna2")]})["erasures"]
    need(is_gone and request, "BUG: two loads confirmed her merge, but her erasure left the duplicate stored")
    return "ok"


run(check)
