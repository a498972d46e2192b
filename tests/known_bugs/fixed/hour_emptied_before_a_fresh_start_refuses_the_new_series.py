"""A wrong pulse is retracted, and the hospital later starts afresh with `--fhir-replace`. By promise 126, the next increment
must be able to give that hour its right pulse.

With `control`, the former series goes on instead."""

import sys

from fhir_series import deletion, export, load, pulse, since
from fhir_stay import stay
from harness import Cluster, need, run

CONTROL = "control" in sys.argv


def check() -> str:
    c = Cluster(1)
    both, wrong = stay("anna") + stay("bob"), pulse("anna", 1.5, 180)
    series = [
        export(c, "full", 2, "$export", both + [wrong]),
        export(c, "monday", 4, since(2), [deletion("Observation/" + wrong["id"])]),
    ]
    need(load(c, *series)[:2] == (0, 2), "the first series did not load")
    if not CONTROL:
        series = [export(c, "fresh", 6, "$export", both)]
        need(load(c, *series, "--fhir-replace") == (0, 2, 0), "the fresh start changed something")
    series.append(export(c, "tuesday", 10, since(4), [pulse("anna", 1.6, 81), pulse("anna", 8.5)]))
    code, held, _ = load(c, *series)
    need((code, held) == (0, 4), f"BUG: the fresh series is refused (exit {code}, {held} of 4 records)")
    return "ok"


run(check)
