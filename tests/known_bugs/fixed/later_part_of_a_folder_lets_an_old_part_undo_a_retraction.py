"""A retraction's time lies between those of a folder's two parts. By promise 126, that folder must not bring the retracted value back.

With `control`, the laboratory results are from before the retraction too."""

import sys
from urllib.parse import quote

from fhir_series import export, load, person, pulse
from fhir_stay import at, reading
from harness import Cluster, need, run


def check() -> str:
    c, request = Cluster(1), "$export?_typeFilter=" + quote("Observation?category=")
    both = [*person("anna"), *person("bob"), pulse("bob", 0.5)]
    vitals = export(c, "full/vitals", 24, request + "vital-signs", [*both, pulse("anna", 0.5)])
    lactate = reading("anna", 5.5, "2524-7", 2, "mmol/L")
    labs = export(c, "full/labs", 24.5 if "control" in sys.argv else 26, request + "laboratory", [lactate])
    retracted = [*both, pulse("anna", 0.5, status="entered-in-error")]
    increment = export(c, "increment", 25, f"{request}vital-signs&_since={quote(at(24))}", retracted)
    need(load(c, increment, "--fhir-partial")[0] == 0, "set-up: the retraction did not load")
    code, records, _ = load(c, *([vitals, labs] if "apart" in sys.argv else [vitals.parent]))
    need(records < 3, f"BUG: the retracted pulse is stored, and the load exited with {code}")
    return "ok"


run(check)
