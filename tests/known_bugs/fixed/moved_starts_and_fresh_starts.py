"""What the three attempts must keep. The argument picks the case: `fresh`, `minutes` or `new`."""

import sys
from datetime import UTC, datetime

from fhir_series import deletion, export, load, person, pulse, since
from fhir_stay import at, stay
from harness import Cluster, need, run


def check() -> str:
    c = Cluster(1)
    if "fresh" in sys.argv:
        both, wrong = stay("anna") + stay("bob"), pulse("anna", 1.5, 180)
        full = export(c, "full", 2, "$export", [*both, wrong])
        monday = export(c, "monday", 4, since(2), [deletion("Observation/" + wrong["id"])])
        need(load(c, full, monday)[0] == 0, "set-up")
        need(load(c, export(c, "fresh", 6, "$export", both), "--fhir-replace")[0] == 0, "set-up")
        asked = since(2) + "&_typeFilter=Observation%3Fcategory%3Dlaboratory"
        narrow = export(c, "narrow", 8, asked, [pulse("carl", 1)])
        need(load(c, full, narrow)[1] == 2, "BUG: the retracted pulse is back")
        return "ok"
    results = [pulse("anna", hour, 70 + hour) for hour in range(1, 20)]
    full = export(c, "full", 20, "$export", person("anna", 0.3) + results)
    moved = export(c, "moved", 44, since(20), person("anna", 0.63 if "minutes" in sys.argv else -1.7))
    need(load(c, full, anna=at(15.5))[0] == 0, "set-up")
    for onset in (15.5, 16.5):
        dated = ["--as-of", datetime.now(UTC).isoformat()] if onset == 16.5 else []
        need(load(c, full, moved, *dated, anna=at(onset))[0] == 0, "set-up")
    if "minutes" in sys.argv:
        need(load(c, full, moved, anna=at(15.5))[0] == 1, "BUG: the replaced labels are back")
    else:
        need(load(c, full, moved, anna=at(17.5))[0] == 0, "BUG: labels that are new were refused")
    return "ok"


run(check)
