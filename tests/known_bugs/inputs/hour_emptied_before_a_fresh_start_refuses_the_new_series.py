"""A wrong pulse is retracted. The hospital later starts afresh with a full export and `--fhir-replace`,
which changes nothing. The next increment has the right pulse for that hour, charted late.
The stay is refused on this night and on all later ones, with all its new hours, although the whole new
series is named.

Promise 126; ehr-integration.md: only "a value that this flag has changed or removed needs the flag to
change again".
Cause: `Chart::revise` (store/src/history.rs, ff0de9ef) restarts a cell's count only if `old.is_some()`,
so an emptied cell keeps the former series' count.
Right: a dated replacement restarts the count of an empty cell too.

d5d8d780 has it too. With `control`, the former series goes on instead."""

from common import *
from fhir_series import deletion, export, load, pulse, since
from fhir_stay import stay


def check():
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
