"""Release 58204880 has loaded a series without manifests, in which a pulse was corrected. The first load after the upgrade has a further night, which corrects that
pulse again. It must be taken, and the shorter series must then be refused (promise 179).

With `control`, this release loads the first nights."""

import json
import subprocess

from earlier import upgraded
from federation import TAMSIN, Federation
from harness import need, run, scratch
from test_fhir_series import SERVER, pulse, stay

NIGHTS = [stay("anna"), [pulse("anna", 0, 90)], [pulse("anna", 0, 100)]]


def load(net: Federation, count: int) -> int:
    labels = scratch() / "labels.csv"
    labels.write_text("patient_id,encounter_id,sepsis_onset\nanna,e-anna,\n")
    folders = [scratch() for _ in range(count)]
    for folder, resources in zip(folders, NIGHTS, strict=False):
        (folder / "all.ndjson").write_text("\n".join(map(json.dumps, resources)))
    flags = ["--fhir-labels", labels, "--fhir-id-system", SERVER]
    return subprocess.run([TAMSIN, "load", net.folder / "site-1", *folders, *flags], check=False).returncode


def write_past(net: Federation) -> None:
    need(load(net, 2) == 0, "set-up: the first nights were refused")


def check() -> str:
    net = upgraded("58204880-undated-series", 1, write_past)
    net.start().settle()
    need(load(net, 3) == 0, "BUG: the next night of the series is refused")
    need(load(net, 2) != 0, "BUG: the shorter series undoes the correction")
    return "ok"


run(check)
