"""A date of admission is kept like any record, however it came, and changes no model."""

import datetime
import io
import json
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pandas
import pyarrow
import pyarrow.parquet
import pytest
from federation import TAMSIN, Federation, eventually
from federation import tamsin as command

import tamsin

EVENING = datetime.datetime(2024, 2, 29, 23, 30, tzinfo=datetime.UTC)
SPELLINGS = [
    pyarrow.array([EVENING.date()]),
    pyarrow.array([EVENING.date()], pyarrow.date64()),
    *(pyarrow.array([EVENING], pyarrow.timestamp(unit)) for unit in ["s", "ms", "us", "ns"]),
    pyarrow.array([EVENING], pyarrow.timestamp("us", "UTC")),
    pyarrow.array(["2024-02-29"]),
    pyarrow.array([20240229]),
]


def stay(patient: str, date: pyarrow.Array) -> pyarrow.Table:
    columns = {"patient_id": [patient], "encounter_id": ["1"], "hour": [1], "HR": [80.0], "SepsisLabel": [0]}
    return pyarrow.table({**columns, "admission_date": date})


def test_a_date_changes_no_model_and_its_loss_is_noticed(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1).start()
    client, data = tamsin.Client.from_cluster(net.folder), net.folder / "site-1/data"
    patients = [f"p{number}" for number in range(len(SPELLINGS) + 1)]
    net.load("site-1", [f"other-{number}" for number in range(20)])
    undated = pyarrow.concat_tables(stay(patient, pyarrow.nulls(1)) for patient in patients)
    client.load(undated)
    net.settle()
    version = net.persist("site-1", "/v1/status")["model_version"]
    net.kill("site-1")
    shutil.copytree(data, tmp_path / "backup")
    net.start("site-1").settle()

    with pytest.raises(tamsin.TamsinError, match="row 1, column admission_date: .* year first"):
        client.load(stay("refused", pyarrow.array(["01/02/2024"])))
    for patient, date in zip(patients, SPELLINGS, strict=False):
        assert client.load(stay(patient, date)).unchanged == 1
    as_spark_writes = io.BytesIO()
    table = stay(patients[-1], pyarrow.array([EVENING]))
    pyarrow.parquet.write_table(table, as_spark_writes, use_deprecated_int96_timestamps=True)
    headers = {"Content-Type": "application/vnd.apache.parquet"}
    net.persist("site-1", "/v1/records", data=as_spark_writes.getvalue(), headers=headers)
    net.settle()
    assert net.persist("site-1", "/v1/status")["model_version"] == version

    # Only the very dates that were confirmed end the alarm, so each spelling was read as this day.
    net.kill("site-1")
    shutil.rmtree(data)
    shutil.copytree(tmp_path / "backup", data)
    net.start("site-1").settle()
    assert all(net.persist("site-1", "/v1/records/missing", json={"patient_ids": patients})["missing"])
    frame: pandas.DataFrame = undated.to_pandas()
    frame.assign(admission_date="2024-02-29").to_csv(tmp_path / "dated.csv", index=False)
    command("load", net.folder / "site-1", tmp_path / "dated.csv")
    eventually(lambda: not net.persist("site-1", "/v1/status")["records_missing"])


MISTYPED, RIGHT = "2002-01-01", "2022-01-01"
TABLE, WHOLE, REPLACE = "/v1/records", "/v1/stays", "/v1/stays?replace=true"
EARLIER, LATER = "?as_of=2023-01-01T00:00:00Z", "?as_of=2024-01-01T00:00:00Z"


def send(net: Federation, route: str, patient: str, date: str, visit: int = 1) -> dict:
    rows = "patient_id,encounter_id,hour,HR,SepsisLabel,admission_date\n"
    rows += f"{patient},{patient}-{visit},1,80,0,{date}\n"
    return net.persist("site-1", route, data=rows, headers={"Content-Type": "text/csv"})


def stored_date(net: Federation, patient: str) -> str:
    stays = {"stays": [{"patient_id": patient, "encounter_id": f"{patient}-1"}]}
    return net.persist("site-1", "/v1/erasures/stays/preview", json=stays)["stays"][0]["admission_date"]


def test_an_old_load_does_not_undo_the_correction_of_a_date(federation: Callable[..., Federation]) -> None:
    net = federation(1).start()
    expected = {
        (REPLACE, TABLE): RIGHT,
        (WHOLE, TABLE): RIGHT,
        (WHOLE, WHOLE): RIGHT,
        (TABLE, TABLE + EARLIER): RIGHT,
        (TABLE, TABLE): RIGHT,
        (TABLE + EARLIER, TABLE): RIGHT,
        (TABLE, WHOLE): RIGHT,
        (WHOLE, REPLACE): MISTYPED,
        (WHOLE + EARLIER, TABLE + LATER): MISTYPED,
    }
    found = {}
    for number, (correcting, resending) in enumerate(expected):
        patient = f"MRN-{number}"
        send(net, TABLE, patient, MISTYPED)
        send(net, correcting, patient, RIGHT)
        reply = send(net, resending, patient, MISTYPED)
        found[correcting, resending] = stored_date(net, patient)
        is_reported = reply.get("stays_left_out", reply.get("outdated")) == [1]
        assert is_reported == (found[correcting, resending] == RIGHT), reply
    assert found == expected


def is_missing(net: Federation, patient: str) -> bool:
    net.settle()
    return net.persist("site-1", "/v1/records/missing", json={"patient_ids": [patient]})["missing"][0]


@pytest.mark.parametrize("dates", [(MISTYPED, RIGHT), (RIGHT, MISTYPED)])
def test_a_resend_in_any_order_ends_with_the_confirmed_date(
    federation: Callable[..., Federation], dates: tuple[str, str]
) -> None:
    net, (old, confirmed) = federation(1).start(), dates
    for patient in ("anna", "bob"):
        send(net, TABLE, patient, old, visit=2)
        send(net, TABLE, patient, confirmed)
    net.lose_disk("site-1")
    net.start("site-1").settle()
    for patient in ("anna", "bob"):
        send(net, TABLE, patient, confirmed)
        send(net, TABLE, patient, old)
        send(net, TABLE, patient, old, visit=2)
        assert is_missing(net, patient)
    send(net, TABLE, "anna", confirmed)
    assert not is_missing(net, "anna")
    assert send(net, TABLE, "anna", old)["stays_left_out"] == [1]
    assert stored_date(net, "anna") == confirmed
    # The sender's word shows that the other date is a correction.
    send(net, REPLACE, "bob", old)
    assert not is_missing(net, "bob") and stored_date(net, "bob") == old


def test_a_date_that_was_left_out_is_left_out_of_a_resend_too(federation: Callable[..., Federation]) -> None:
    net = federation(1).start()

    def send_all() -> None:
        for date, visit in [(MISTYPED, 1), (RIGHT, 1), (MISTYPED, 1), (RIGHT, 2)]:
            send(net, TABLE, "anna", date, visit)

    send_all()
    net.lose_disk("site-1")
    net.start("site-1").settle()
    send_all()
    assert not is_missing(net, "anna") and stored_date(net, "anna") == RIGHT


def test_a_restored_site_takes_its_lost_correction_without_a_time(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net, data = federation(1).start(), "site-1/data"
    send(net, TABLE + EARLIER, "anna", RIGHT)
    net.kill("site-1")
    shutil.copytree(net.folder / data, tmp_path / "backup")
    send(net.start("site-1"), TABLE + LATER, "anna", "2021-01-01")
    net.kill("site-1")
    shutil.rmtree(net.folder / data)
    shutil.copytree(tmp_path / "backup", net.folder / data)
    net.start("site-1").settle()
    assert send(net, TABLE, "anna", MISTYPED)["stays_left_out"] == [1]
    assert not send(net, TABLE, "anna", "2021-01-01").get("stays_left_out")
    assert not is_missing(net, "anna") and stored_date(net, "anna") == "2021-01-01"


def test_a_mirror_that_returns_brings_back_a_corrected_date(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1)
    data, mirror, settings = (net.folder / name for name in ("site-1/data", "mirror", "site-1/site.toml"))
    settings.write_text(f'mirror = "{mirror}"\n' + settings.read_text())
    net.start()
    patients = ["MRN-untouched", "MRN-corrected-again"]
    for patient in patients:
        send(net, TABLE, patient, MISTYPED)
    net.kill("site-1")
    shutil.copytree(data, tmp_path / "backup")
    net.start("site-1")
    for patient in patients:
        send(net, TABLE, patient, RIGHT)

    net.kill("site-1")
    shutil.move(mirror, tmp_path / "away")
    shutil.rmtree(data)
    shutil.copytree(tmp_path / "backup", data)
    net.start("site-1")
    send(net, TABLE, "MRN-untouched", RIGHT, visit=2)
    send(net, TABLE, "MRN-corrected-again", "2022-02-02")
    net.kill("site-1")
    shutil.rmtree(mirror)
    shutil.move(tmp_path / "away", mirror)
    net.start("site-1").settle()
    eventually(lambda: not net.persist("site-1", "/v1/status")["records_missing"])
    assert [stored_date(net, patient) for patient in patients] == [RIGHT, "2022-02-02"]


def test_an_older_export_does_not_undo_the_correction_of_a_date(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1, "--ids", "local").start()
    labels = b"patient_id,encounter_id,sepsis_onset\nanna,anna-1,\n"

    def export(name: str, day: str) -> Path:
        encounter = {
            "resourceType": "Encounter",
            "id": "anna-1",
            "subject": {"reference": "Patient/anna"},
            "period": {"start": f"{day}T08:00:00Z"},
            "location": [{"location": {"display": "ICU"}, "period": {"start": f"{RIGHT}T09:00:00Z"}}],
        }
        pulse = {
            "resourceType": "Observation",
            "id": "o",
            "status": "final",
            "encounter": {"reference": "Encounter/anna-1"},
            "effectiveDateTime": f"{RIGHT}T09:10:00Z",
            "code": {"coding": [{"system": "http://loinc.org", "code": "8867-4"}]},
            "valueQuantity": {"value": 80, "unit": "/min"},
        }
        (tmp_path / name).mkdir()
        for resource in [{"resourceType": "Patient", "id": "anna"}, encounter, pulse]:
            (tmp_path / name / f"{resource['resourceType']}.ndjson").write_text(json.dumps(resource))
        return tmp_path / name

    def load(*series: Path) -> tuple[int, str]:
        # The labels come through a pipe, which can be read only once.
        arguments = [TAMSIN, "load", net.folder / "site-1", *series, "--fhir-labels", "/dev/stdin"]
        return subprocess.run(arguments, input=labels, check=False).returncode, stored_date(net, "anna")

    full, monday, tuesday = export("full", MISTYPED), export("monday", RIGHT), export("tuesday", MISTYPED)
    assert load(full, monday) == (0, RIGHT)
    assert load(full) == (1, RIGHT)
    assert load(full, monday, tuesday) == (0, MISTYPED)
    assert load(full, monday) == (1, MISTYPED)


KEPT = ("/v1/records", "e1,1,85,0,2026-01-01")
MISFILED = ("/v1/records", "e2,1,190,0,2026-01-02")
REMOVAL = ("/v1/stays?replace=true", "e2,1,withdrawn,0,2026-01-02")
UNDATED_REMOVAL = ("/v1/stays?replace=true", "e2,1,withdrawn,0,")


@pytest.mark.parametrize(
    ("sent", "sent_again"),
    [
        ([KEPT, MISFILED, REMOVAL], [KEPT, REMOVAL]),
        ([KEPT, MISFILED, REMOVAL], [REMOVAL, KEPT]),
        ([KEPT, MISFILED, UNDATED_REMOVAL], [UNDATED_REMOVAL, KEPT, MISFILED]),
        ([KEPT, MISFILED, UNDATED_REMOVAL], [KEPT, UNDATED_REMOVAL, REMOVAL]),
        ([KEPT, ("/v1/records", "e2,1,190,0,"), REMOVAL], [KEPT, REMOVAL]),
        ([KEPT, ("/v1/records", "e2,1,190,0,"), REMOVAL], [REMOVAL, KEPT]),
    ],
)
def test_a_removed_stays_date_can_be_sent_again(
    federation: Callable[..., Federation], sent: list[tuple[str, str]], sent_again: list[tuple[str, str]]
) -> None:
    net = federation(1).start()

    def send(route: str, row: str) -> None:
        table = f"patient_id,encounter_id,hour,HR,SepsisLabel,admission_date\nanna,{row}\n"
        net.persist("site-1", route, data=table, headers={"Content-Type": "text/csv"})
        net.settle()

    for load in sent:
        send(*load)
    net.kill("site-1")
    shutil.rmtree(net.folder / "site-1/data")
    net.start("site-1").settle()
    for load in sent_again:
        assert net.persist("site-1", "/v1/status")["records_missing"]
        send(*load)
    status = net.persist("site-1", "/v1/status")
    assert (status["records_missing"], status["records"]) == (False, 1)
