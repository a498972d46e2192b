"""A series with logs and no manifests that d5d8d780 has loaded must take a corrected label after the upgrade (promise 126).

Its increment corrects a pulse, which that release dated by its arrival.
With `control`, this release makes the first load too."""

from pathlib import Path

from earlier import upgraded
from federation import Federation
from harness import need, run, scratch
from test_fhir_series import BOTH, Hospital, at, pulse


def load(net: Federation, folder: Path, onset: str) -> int:
    folder.mkdir()
    hospital = Hospital(net, folder)
    hospital.labels.write_text(f"patient_id,encounter_id,sepsis_onset\nanna,e-anna,{onset}\nbob,e-bob,\n")
    full = hospital.download(1, {}, BOTH)
    if folder.name == "first":
        need(hospital.load(full)[0] == 0, "set-up: the full export was refused")
    return hospital.load(full, hospital.download(2, {"_since": at(1)}, [pulse("anna", 0, 90)]))[0]


def check() -> str:
    net = upgraded("d5d8d780-series-with-logs", 1, lambda net: load(net, scratch() / "first", ""))
    net.start().settle()
    need(load(net, scratch() / "again", "") == 0, "set-up: the unchanged series was refused")
    need(load(net, scratch() / "corrected", at(1)) == 0, "BUG: the corrected label is refused as outdated")
    return "ok"


run(check)
