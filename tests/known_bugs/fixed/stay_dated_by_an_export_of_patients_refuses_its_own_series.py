"""Release d5d8d780 has loaded a full export and a later export of Patients. By promise 126, the same series must be able to
correct a label after the upgrade.

With `control`, this release makes the first load too."""

from pathlib import Path

from earlier import upgraded
from federation import Federation
from harness import need, run, scratch
from test_fhir_series import BOTH, Hospital, at


def load(net: Federation, folder: Path, onset: str) -> int:
    folder.mkdir()
    hospital = Hospital(net, folder)
    hospital.labels.write_text(f"patient_id,encounter_id,sepsis_onset\nanna,e-anna,{onset}\nbob,e-bob,\n")
    series = hospital.export(1, "$export", BOTH), hospital.export(2, "$export?_type=Patient", BOTH[::3])
    return hospital.load(*series)[0]


def check() -> str:
    net = upgraded("d5d8d780-dated-by-patients", 1, lambda net: load(net, scratch() / "first", ""))
    net.start().settle()
    need(load(net, scratch() / "again", "") == 0, "set-up: the unchanged series was refused")
    need(load(net, scratch() / "corrected", at(1)) == 0, "BUG: the corrected label is refused as outdated")
    return "ok"


run(check)
