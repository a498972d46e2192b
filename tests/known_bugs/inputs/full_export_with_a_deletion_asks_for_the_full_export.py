"""A full export lists an Observation that its server had deleted before, as servers that delete softly can. The load stores everything, but exits with 4 and asks for
the full export, on that night and on every later one.

It is a false alarm, and breaks no promise.
The cause is that any deletion in the first export is taken for a sign that it is an increment, even if its request shows that it is full (crates/fhir/src/bulk.rs).
It would be right to exit with 0, unless the site has the stay from earlier exports.

With `control`, the export does not list the deleted Observation."""

import sys

from fhir_series import export, load, person, pulse
from harness import Cluster, need, run


def check() -> str:
    c = Cluster(1, 1)
    deleted = {"resourceType": "Observation", "id": "gone", "meta": {"deleted": True}}
    resources = [*person("anna"), pulse("anna", 0.5), *[deleted] * ("control" not in sys.argv)]
    full = export(c, "full", 24, "$export?_type=Patient,Encounter,Observation", resources)
    code, records, _ = load(c, full, anna="")
    need(records == 1, "set-up: the export was not stored")
    need(code == 0, "BUG: the load of a full export asks for the full export")
    return "ok"


run(check)
