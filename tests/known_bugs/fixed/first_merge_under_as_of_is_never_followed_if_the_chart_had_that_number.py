"""Anna has two charts at one hospital, both with her national number. Under a nightly `--as-of`, the hospital then merges them by that number.
A merge by a shared number joins no two charts. By promises 5 and 67, her erasure must stay `fenced`, and the duplicate must wait in a draft.

With `control`, the loads have no `--as-of`.
"""

import datetime as dt
import sys

from common import cli, erase
from fhir_people import NATIONAL, at, export, national_federation, patient
from harness import need, run
from lost_ledger_steps import require_draft


def check() -> str:
    c = national_federation(1)
    system, value = number = NATIONAL, "4821390755"
    merge = {"type": "replaces", "other": {"identifier": {"system": system, "value": value}}}
    for night, links in enumerate([[], [merge], [merge]]):
        charts = patient("anna", "1950-03-04", number, links=links), patient("anna2", "1950-03-04", number)
        time = dt.datetime.now(dt.UTC) - dt.timedelta(days=2 - night)
        flags = ["--fhir-id-system", at("site-1", "")[:-1]]
        flags += [] if "control" in sys.argv else ["--as-of", time.isoformat()]
        code, said = cli("load", c.dir / "site-1", *export(c.dir.parent / f"night-{night}", *charts), *flags)
        need(code == 0, f"set-up: {said}")
    (receipt,) = erase(c, "site-1", at("site-1", "anna"), wait="fenced")
    require_draft(c, "site-1", receipt, at("site-1", "anna2"))
    return "ok"


run(check)
