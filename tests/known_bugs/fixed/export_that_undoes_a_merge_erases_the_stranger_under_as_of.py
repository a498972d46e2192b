"""An export that undoes a stranger's merge must not erase him across it (promise 38).

The same export merges his former survivor into an erased patient. With `control`, its Patients are named last."""

import sys

from common import erase, say
from fhir_files import loader
from fhir_stay import SERVER, at, stay
from harness import Cluster, need, run


def check() -> str:
    c = Cluster(1)
    kinds = (
        ["Encounter", "Observation", "Patient"]
        if "control" in sys.argv
        else ["Patient", "Encounter", "Observation"]
    )
    load = lambda name, resources, hour: loader(c)(name, resources, "--as-of", at(hour), kinds=kinds)
    into = lambda chart, other: [
        chart[0] | {"link": [{"other": {"reference": f"Patient/{other}"}, "type": "replaced-by"}]},
        *chart[1:],
    ]
    is_erased = lambda who: bool(
        c.ask("site-1", "/v1/erasures/find", {"patient_ids": [f"{SERVER}|{who}"]})["erasures"][0]
    )
    anna, duplicate = (stay(who, gender="female", birthDate="1950-03-04") for who in ("anna", "anna2"))
    bob = stay("bob")
    need(load("monday", anna + duplicate + into(bob, "anna2"), 1) == 0, "set-up: no load")
    erase(c, "site-1", f"{SERVER}|anna")
    need(not is_erased("bob") and not is_erased("anna2"), "set-up: erased too early")
    code = load("tuesday", anna + into(duplicate, "anna") + bob, 2)
    say("the duplicate is erased:", is_erased("anna2"))
    need(
        not is_erased("bob"),
        f"BUG: the export that undoes a stranger's merge has erased him across it, and the load exited with {code}",
    )
    return "ok"


run(check)
