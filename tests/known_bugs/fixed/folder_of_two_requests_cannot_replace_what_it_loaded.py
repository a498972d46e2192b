"""A folder has two parts of one export, made a minute apart. By promise 126, the same folder must be able to replace what it has loaded.

With `control`, both requests have the same time."""

import json
import sys
from urllib.parse import quote

from fhir_series import export, load, person, pulse
from fhir_stay import reading
from harness import Cluster, need, run


def check() -> str:
    c, request = Cluster(1), "$export?_typeFilter=" + quote("Observation?category=")
    right = [*person("anna"), pulse("anna", 0.5)]
    vitals = export(c, "full/vitals", 24, request + "vital-signs", [*right, pulse("anna", 2.5)])
    lactate = reading("anna", 5.5, "2524-7", 2, "mmol/L")
    export(c, "full/labs", 24 if "control" in sys.argv else 24 + 1 / 60, request + "laboratory", [lactate])
    need(load(c, vitals.parent, anna="")[:2] == (0, 3), "set-up: the export did not load")
    (vitals / "all.ndjson").write_text("".join(json.dumps(each) + "\n" for each in right))
    code, records, _ = load(c, vitals.parent, "--fhir-replace", anna="")
    need((code, records) == (0, 2), "BUG: the only export that the site has seen is refused as outdated")
    return "ok"


run(check)
