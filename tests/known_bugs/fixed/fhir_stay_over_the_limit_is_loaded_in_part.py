"""A FHIR export has one stay with 20,001 hours, as an Encounter that nobody has closed may have.

`tamsin load` must refuse it before it stores any other stay (promises 35 and 118)."""

import datetime as dt

import fhir_stay
from fhir_files import loader
from fhir_stay import reading, stay
from harness import Cluster, need, run


def check() -> str:
    c = Cluster(1)
    fhir_stay.START -= dt.timedelta(hours=20_100)
    resources = []
    for n in range(1300):
        resources += stay(f"p{n}") + [reading(f"p{n}", h + 0.5, "8867-4", 80, "/min") for h in range(1, 40)]
    resources += stay("long") + [reading("long", h + 0.5, "8867-4", 80, "/min") for h in range(1, 20_001)]
    code = loader(c)("export", resources, "--accept-implausible")
    stored = c.total("records")
    need(code == 1 and stored == 0, f"BUG: the load exited with {code}, and {stored} records are stored")
    return "ok"


run(check)
