"""A chart that has lost its only merge must not regain it from an older export under `--as-of` (promises 38 and 126).

Monday's export merges two strangers, Tuesday's undoes that, and Monday's is loaded again. With `control`, the first load has the flag too."""

import sys

from common import cli, say
from fhir_files import loader
from fhir_stay import SERVER, at, stay
from harness import Cluster, need, run


def check() -> str:
    is_control = "control" in sys.argv
    c = Cluster(1)
    load = loader(c)
    reach = lambda: c.ask("site-1", "/v1/erasures/preview", {"patient_ids": [f"{SERVER}|anna"]})["patients"][
        0
    ]["identifiers"]
    anna, bob = stay("anna", gender="female", birthDate="1950-03-04"), stay("bob")
    monday = [
        *anna,
        bob[0] | {"link": [{"other": {"reference": "Patient/anna"}, "type": "replaced-by"}]},
        *bob[1:],
    ]
    need(
        load("monday", monday, *(["--as-of", at(1)] if is_control else [])) == 0 and reach() == 2,
        "set-up: no merge",
    )
    need(
        load("tuesday", anna + bob, "--as-of", at(2)) == 0 and reach() == 1,
        "set-up: the merge was not undone",
    )
    load("monday", monday, "--as-of", at(1))
    say(*cli("erase", c.dir / "site-1", f"{SERVER}|anna"))
    need(
        all(c.placements("site-1", [f"{SERVER}|bob"]).values()),
        "BUG: an older export under --as-of brought back an undone merge, and a stranger is erased",
    )
    return "ok"


run(check)
