"""Vital signs and laboratory results are exported apart, and loaded. By promise 126, the same vital signs and a newer
laboratory export must then load under `--fhir-replace`.

With `control`, the vital signs are exported again too."""

import sys

from federation import Federation
from harness import cleanup, need, run, scratch
from test_fhir_series import BOTH, Hospital, pulse

ASKED = "$export?_typeFilter=Observation%3Fcategory%3D"


def check() -> str:
    net = Federation(scratch() / "net", 1)
    cleanup.callback(net.close)
    hospital = Hospital(net.start(), scratch())
    vital = hospital.export(1, f"{ASKED}vital-signs", BOTH)
    old, new = (hospital.export(hour, f"{ASKED}laboratory", [pulse("anna", 1, 90 + hour)]) for hour in [2, 3])
    need(hospital.load(vital, old) == (0, 3), "set-up: the series was refused")
    if "control" in sys.argv:
        vital = hospital.export(4, f"{ASKED}vital-signs", BOTH)
    need(hospital.load(vital, new, "--fhir-replace") == (0, 3), "BUG: the newest series is refused")
    return "ok"


run(check)
