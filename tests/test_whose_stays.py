"""A table of stays is one hospital's, whether it lists stays to erase, labels them or holds them out."""

import gzip
import json
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from federation import TAMSIN, Federation, tamsin

Make = Callable[..., Federation]


def refusal(*arguments: object) -> str:
    done = subprocess.run([TAMSIN, *map(str, arguments)], capture_output=True, text=True, check=False)
    assert done.returncode == 1, done
    return done.stderr


@pytest.mark.parametrize("ids", ["local", "shared"])
def test_another_hospitals_row_erases_no_stay_here(federation: Make, tmp_path: Path, ids: str) -> None:
    net, file = federation(2, "--ids", ids).start(), tmp_path / "stays.csv"
    net.load("site-1", ["1001", "1002"])
    erase = ["erase", net.folder / "site-1", "--stays", file]
    file.write_text("Facility,patient_id,encounter_id\nsite-1,1001,1\nsite-2,1002,1\n")
    assert "line 3: this row names another hospital" in refusal(*erase)
    file.write_text("hospital;patient_id;encounter_id;Trust\nsite-1;1001;1;RX1\n")
    assert "“Trust” is not understood" in refusal(*erase)
    assert net.persist("site-1", "/v1/erasures")["total"] == 0
    tamsin(*erase, "--ignore-column", "Trust")
    placed = net.persist("site-1", "/v1/placements", json={"patient_ids": ["1001", "1002"]})["placements"]
    assert list(map(bool, placed)) == [False, True]


def test_another_hospitals_row_labels_no_stay_here(federation: Make, tmp_path: Path) -> None:
    net, labels, export = (
        federation(2, "--ids", "local").start(),
        tmp_path / "labels.csv",
        tmp_path / "all.ndjson",
    )
    of_p, time = {"subject": {"reference": "Patient/p"}}, "2024-03-01T10:00:00Z"
    pulse = {
        "code": {"coding": [{"system": "LN", "code": "8867-4"}]},
        "valueQuantity": {"value": 80, "unit": "/min"},
    }
    resources = [
        {"resourceType": "Patient", "id": "p"},
        {"resourceType": "Encounter", "id": "e", "period": {"start": time}, **of_p},
        {"resourceType": "Observation", "effectiveDateTime": time, **pulse, **of_p},
    ]
    export.write_text("\n".join(map(json.dumps, resources)))
    load = ["load", net.folder / "site-1", export, "--fhir-labels", labels]
    labels.write_text("hospital,patient_id,encounter_id,sepsis_onset\nsite-2,p,e,\n")
    assert "line 2: this row names another hospital" in refusal(*load)
    labels.write_text("hospital,patient_id,encounter_id,sepsis_onset,Trust\nsite-1,p,e,,RX1\n")
    assert "“Trust” is not understood" in refusal(*load)
    assert tamsin(*load, "--ignore-column", "Trust").startswith("1 records stored")


def test_a_packed_file_is_evaluated_at_the_site_that_it_is_named_after(
    federation: Make, tmp_path: Path
) -> None:
    net = federation(2, "--ids", "local").start()
    net.load("site-2", [f"p{n}" for n in range(200)])
    net.settle()
    rows = "".join(f"p{n},1,1,{70 + n % 50},{int(n % 3 == 0)}\n" for n in range(400))
    plain, packed = tmp_path / "site-2.csv", tmp_path / "site-2.csv.gz"
    plain.write_text("patient_id,encounter_id,hour,HR,SepsisLabel\n" + rows)
    packed.write_bytes(gzip.compress(plain.read_bytes()))
    assert tamsin("evaluate", net.folder, packed) == tamsin("evaluate", net.folder, plain)


def test_a_load_stores_nothing_if_its_last_id_is_another_hospitals(federation: Make, tmp_path: Path) -> None:
    net, file, token = federation(2, "--ids", "local").start(), tmp_path / "icu.csv", tmp_path / "feed.token"
    net.load("site-2", ["B-1"])
    token.write_text(tamsin("token", "create", net.folder / "site-1", "feed", "--role", "load"))
    # The first row with a date begins a request of its own.
    file.write_text(
        "patient_id,encounter_id,hour,HR,SepsisLabel,admission_date\nA-1,1,1,80,0,\nsite-2|B-1,1,1,80,0,2024-03-01\n"
    )
    assert "another hospital" in refusal("load", net.folder / "site-1", file, "--token-file", token)
    assert net.persist("site-1", "/v1/status")["records"] == 0


def test_a_copy_of_a_patients_file_is_no_other_patient(federation: Make, tmp_path: Path) -> None:
    load, rows = ["load", federation(1).start().folder / "site-1"], "HR|ICULOS|SepsisLabel\n80|1|0\n"
    copies = ["p1(1)", "p1 2", "Kopie von p1", "p1_Kopie", "p1.sync-conflict-7", "p1のコピー", "Kopie_von_p1"]
    for number, name in enumerate([*copies, "p10"]):
        (folder := tmp_path / f"files-{number}").mkdir()
        for each in ("p1", name):
            (folder / f"{each}.psv").write_text(rows)
        assert (
            tamsin(*load, folder).startswith("2 records")
            if name == "p10"
            else "copy" in refusal(*load, folder)
        )


def test_an_index_that_fits_one_request_is_linked_whole_or_not_at_all(
    federation: Make, tmp_path: Path
) -> None:
    net, file = federation(1).start(), tmp_path / "index.csv"
    net.persist(
        "site-1", "/v1/links", json={"links": [[f"{group}-{n}" for n in range(40)] for group in "xy"]}
    )
    file.write_text("".join(f"shared|a-{n},shared|b-{n}\n" for n in range(6_000)) + "shared|x-1,shared|y-1\n")
    assert "line 6001" in refusal("link", net.folder / "site-1", file)
    (first,) = net.persist("site-1", "/v1/erasures/preview", json={"patient_ids": ["a-1"]})["patients"]
    assert first["identifiers"] == 1
