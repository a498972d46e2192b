"""An onset that the site has never had must load although the stay's start moves for the second time (promise 126).

With `control`, the start moves only once."""

import sys

from fhir_series import export, load, person, pulse, since
from fhir_stay import at
from harness import Cluster, need, run


def check() -> str:
    c, pulses = Cluster(1), [pulse("anna", hour + 0.5, 70 + hour) for hour in range(19)]
    full = export(c, "full", 24, "$export", person("anna") + pulses)
    monday = export(c, "monday", 48, since(24), person("anna", 0 if "control" in sys.argv else 1))
    tuesday = export(c, "tuesday", 72, since(48), person("anna", -2))
    need(load(c, full, anna=at(10))[0] == 0, "set-up: the full export did not load")
    need(load(c, full, monday, anna=at(10))[0] == 0, "set-up: the first move did not load")
    need(load(c, full, monday, tuesday, anna=at(11))[0] == 0, "BUG: a new onset is refused as a replaced one")
    return "ok"


run(check)
