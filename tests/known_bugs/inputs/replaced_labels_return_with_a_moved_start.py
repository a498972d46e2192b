"""An onset is corrected from hour 12 to hour 16. An increment then moves the stay's start by two hours. The
job is run with the OLD labels. It exits with 0, and the replaced onset is back.

Promise 126; ehr-integration.md: a load "refuses a stay whose labels go back to ones that the site has
replaced, as those of an older file do".
Cause: `former_onsets` (store/src/times.rs) are hours from the old start, and are not moved with it.
Right: refuse. The versions that are sent show the stored values with other labels than the stored ones,
and those have a former onset.

d5d8d780 has it too. With `control`, the start does not move."""

from common import *
from fhir_series import export, load, person, pulse, since
from fhir_stay import at


def check():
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
    need(load(c, full, monday, anna=at(12))[0] != 0, "BUG: the old labels undid the correction (exit 0)")
    return "ok"


run(check)
