"""An onset is corrected, and an increment then moves the stay's start. By promise 126, the old labels must still be refused.

With `control`, the start does not move."""

import sys

from fhir_series import export, load, person, pulse, since
from fhir_stay import at
from harness import Cluster, need, run

CONTROL = "control" in sys.argv


def check() -> str:
    c = Cluster(1)
    full = export(
        c,
        "full",
        20,
        "$export",
        person("anna") + [pulse("anna", hour + 0.5, 70 + hour) for hour in range(19)],
    )
    need(load(c, full, anna=at(12))[0] == load(c, full, anna=at(16))[0] == 0, "the correction did not load")
    monday = export(c, "monday", 44, since(20), person("anna", 0 if CONTROL else -2))
    need(load(c, full, monday, anna=at(16))[0] == 0, "the increment did not load")
    need(load(c, full, monday, anna=at(12))[0] != 0, "BUG: the old labels undid the correction (exit 0)")
    return "ok"


run(check)
