"""Tuesday's export is loaded with an onset. By promise 126, Monday's job must not remove it, even with a fresh export of Patients.

With `control`, the Patients are not named."""

import sys

from fhir_series import export, load, person, pulse
from fhir_stay import at
from harness import Cluster, need, run


def check() -> str:
    c = Cluster(1)
    stay = person("anna") + [pulse("anna", hour + 0.5, 70 + hour) for hour in range(19)]
    monday, tuesday = export(c, "monday", 24, "$export", stay), export(c, "tuesday", 48, "$export", stay)
    patients = [] if "control" in sys.argv else [export(c, "patients", 49, "$export?_type=Patient", stay[:1])]
    need(load(c, tuesday, anna=at(12))[0] == 0, "set-up: the load failed")
    stored = load(c, monday, *patients, anna="")[2]
    code = load(c, tuesday, anna=at(12))[0]
    need(not stored, f"BUG: the older job changed {stored} labels, and the newer then exited with {code}")
    return "ok"


run(check)
