"""A date of admission is kept like any record, however it came, and changes no model."""

import datetime
import io
import shutil
from collections.abc import Callable
from pathlib import Path

import pandas
import pyarrow
import pyarrow.parquet
import pytest
from federation import Federation, eventually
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
