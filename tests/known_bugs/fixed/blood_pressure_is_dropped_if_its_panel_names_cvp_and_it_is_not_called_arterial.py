"""A systolic blood pressure must be loaded, although its panel's name lists the CVP beside the arterial pressure.

With `control`, the panel is called "Hemodynamics"."""

import sys

from fhir_series import export, load, person, pulse
from fhir_stay import LOINC
from harness import Cluster, need, run


def check() -> str:
    c = Cluster(1)
    name = "Hemodynamics" if "control" in sys.argv else "Hemodynamics (ABP, CVP)"
    components = [
        {
            "code": {"coding": [{"system": LOINC, "code": code, "display": text}]},
            "valueQuantity": {"value": value, "code": "mm[Hg]"},
        }
        for code, text, value in [("8480-6", "Systolic blood pressure", 78), ("60985-9", "CVP", 8)]
    ]
    panel = pulse("anna", 2.5, valueQuantity=None, component=components) | {"code": {"text": name}}
    full = export(c, "full", 24, "$export", [*person("anna"), pulse("anna", 0.5), panel])
    need(load(c, full, anna="")[:2] == (0, 2), "BUG: the blood pressure was left out")
    return "ok"


run(check)
