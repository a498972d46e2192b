"""An export with no manifest and no `meta.lastUpdated` has two strangers merged by mistake. The hospital undoes that with a dated chart.
Later it loads that export again to take a label back, with the present time as `--as-of`. Erasing the woman must not erase the man.

That is what promises 38 and 126 demand. With `control`, the export is not loaded again."""

import json
import sys
from datetime import UTC, datetime

from common import cli, erase
from fhir_stay import SERVER, at, stay
from harness import Cluster, need, run, scratch


def check() -> str:
    c, export, labels = Cluster(1), scratch(), scratch() / "labels.csv"
    anna, (bob, *his_stay) = stay("anna", gender="female", birthDate="1950-03-04"), stay("bob")
    merged = bob | {"link": [{"other": {"reference": "Patient/anna"}, "type": "replaced-by"}]}
    (export / "all.ndjson").write_text("".join(json.dumps(each) + "\n" for each in [*anna, merged, *his_stay]))
    labels.write_text("patient_id,encounter_id,sepsis_onset\nanna,e-anna,\nbob,e-bob,\n")

    def load(*flags: str) -> None:
        code, said = cli("load", c.dir / "site-1", export, "--fhir-labels", labels, "--fhir-id-system", SERVER, *flags)
        need(code == 0, f"set-up: {said}")

    load()
    c.ask("site-1", "/v1/charts", {"charts": [{"id": f"{SERVER}|bob", "updated_at": at(2)}]})
    if "control" not in sys.argv:
        load("--as-of", datetime.now(UTC).isoformat())
    erase(c, "site-1", f"{SERVER}|anna", wait="fenced")
    (his,) = c.ask("site-1", "/v1/erasures/find", {"patient_ids": [f"{SERVER}|bob"]})["erasures"]
    need(not his, "BUG: the labels' time brought an undone merge back, and a stranger is erased")
    return "ok"


run(check)
