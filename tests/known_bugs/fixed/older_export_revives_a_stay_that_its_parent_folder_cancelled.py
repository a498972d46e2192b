"""An older export must not bring back a stay that a newer one in the same parent folder has cancelled (promise 126).

With `control`, the two folders are named one by one."""

import sys

from fhir_series import export, load, person, pulse
from fhir_stay import at
from harness import Cluster, need, run


def check() -> str:
    c, types = Cluster(1), "$export?_type=Patient,Encounter,Observation"
    (patient, encounter), bob = person("anna"), [*person("bob"), pulse("bob", 0.5)]
    first = encounter | {"meta": {"lastUpdated": at(0)}}
    cancelled = encounter | {"status": "entered-in-error", "meta": {"lastUpdated": at(30)}}
    old = export(c, "exports/1", 24, types, [patient, first, pulse("anna", 0.5), *bob])
    need(load(c, old)[:2] == (0, 2), "set-up: the first export did not load")
    new = export(c, "exports/2", 48, f"{types},Location", [patient, cancelled, *bob])
    paths = [old, new] if "control" in sys.argv else [old.parent]
    if load(c, *paths)[0]:
        load(c, *paths, "--fhir-replace")
    need(c.total("records") == 1, "set-up: the stay was not removed")
    code, records, _ = load(c, old, "--fhir-replace")
    need(records == 1, f"BUG: an older export brought back a cancelled stay, and the load exited with {code}")
    return "ok"


run(check)
