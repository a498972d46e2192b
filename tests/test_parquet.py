"""Parquet as other writers make it: whatever the types and codecs, the same values are the same records."""

import datetime
import io
import uuid
from collections.abc import Callable
from decimal import Decimal

import numpy as np
import pandas
import pyarrow as pa
import pyarrow.parquet as pq
from federation import Federation

CSV = """patient_id,encounter_id,hour,HR,Temp,Gender,HospAdmTime,SepsisLabel
é,a,0,200,36.6,1,-1.5,0
é,a,3,,,1,-1.5,1
"""

COLUMNS = {
    "patient_id": pa.array(["é", "é"]),
    "encounter_id": pa.array(["a", "a"]),
    "hour": pa.array([0, 3]),
    "HR": pa.array([200.0, None]),
    "Temp": pa.array([36.6, None]),
    "Gender": pa.array([1, 1]),
    "HospAdmTime": pa.array([-1.5, -1.5]),
    "SepsisLabel": pa.array([0, 1]),
}

SAME = [
    ("patient_id", COLUMNS["patient_id"].dictionary_encode()),
    ("patient_id", COLUMNS["patient_id"].cast(pa.large_string())),
    ("hour", pa.array([0, 3], pa.uint16())),
    ("hour", pa.array([0.0, 3.0])),
    ("hour", pa.array([Decimal(0), Decimal(3)], pa.decimal256(65, 30))),
    ("HR", pa.array([200, None], pa.uint8())),
    ("HR", pa.array([200, float("nan")])),
    ("HR", pa.array(np.array([200, np.nan], np.float16))),
    ("Temp", pa.array([36.6, None], pa.float32())),
    ("Temp", pa.array([Decimal("36.6"), None], pa.decimal128(5, 2))),
    ("HospAdmTime", pa.array([Decimal("-1.5")] * 2, pa.decimal128(30, 3))),
    ("HospAdmTime", pa.array([Decimal("-1.5")] * 2, pa.decimal256(76, 38))),
    ("Gender", pa.array([True, True])),
    ("Lactate", pa.nulls(2)),
    ("SepsisLabel", pa.array([False, True])),
]

OPTIONS = [{"compression": codec} for codec in ["none", "snappy", "gzip", "brotli", "lz4", "zstd"]] + [
    {"data_page_version": "2.0", "row_group_size": 1},
    {
        "use_dictionary": False,
        "column_encoding": {"patient_id": "DELTA_BYTE_ARRAY", "HR": "BYTE_STREAM_SPLIT"},
    },
]

WRONG = [
    (1, "patient_id", pa.array([7.0, 7.0])),
    (2, "encounter_id", pa.array(["a", None])),
    (2, "hour", pa.array([0, 2**64 - 1], pa.uint64())),
    (1, "hour", pa.array([datetime.date(1970, 1, 2)] * 2)),
    (1, "HR", pa.array(["200", None])),
    (1, "HR", pa.array([[200.0], None])),
    (2, "HR", pa.array([200, float("inf")])),
    (1, "Pulse", pa.array([200, None])),
    (2, "SepsisLabel", pa.array([0, None])),
]


def parquet(changes, **options):
    file = io.BytesIO()
    pq.write_table(pa.table(COLUMNS | changes), file, **options)
    return {"data": file.getvalue(), "headers": {"Content-Type": "application/vnd.apache.parquet"}}


def test_parquet_from_arrow(federation):
    net = federation(1).start()
    assert (
        net.persist("site-1", "/v1/records", data=CSV.encode(), headers={"Content-Type": "text/csv"})[
            "stored"
        ]
        == 2
    )

    for changes, options in [({name: cells}, {}) for name, cells in SAME] + [
        ({}, options) for options in OPTIONS
    ]:
        loaded = net.persist("site-1", "/v1/records", **parquet(changes, **options))
        assert loaded == {"stored": 0, "unchanged": 2, "suppressed": 0}, (changes, options)

    for row, name, cells in WRONG:
        problem = net.call("site-1", "/v1/records", **parquet({name: cells})).json()
        assert (problem["status"], problem["row"], problem["column"]) == (422, row, name), problem


def test_a_page_that_fails_its_checksum_is_refused(federation: Callable[..., Federation]) -> None:
    net = federation(1).start()
    sound = parquet({"patient_id": pa.array(["MRN-500001"] * 2)}, write_page_checksum=True)
    assert net.persist("site-1", "/v1/records", **sound)["stored"] == 2
    damaged = sound | {"data": sound["data"].replace(b"500001", b"500003", 1)}
    assert net.call("site-1", "/v1/records", **damaged).status_code in (400, 422)
    assert net.persist("site-1", "/v1/status")["records"] == 2


def test_ids_may_be_uuids_and_wrong_columns_are_named(federation: Callable[..., Federation]) -> None:
    net = federation(1).start()
    patient = uuid.UUID("0f8fad5b-d9cb-469f-a165-70867728950e")
    ids = {"patient_id": pa.array([patient.bytes] * 2, pa.uuid())}
    assert net.persist("site-1", "/v1/records", **parquet(ids))["stored"] == 2
    as_text = {"patient_id": pa.array([str(patient)] * 2)}
    assert net.persist("site-1", "/v1/records", **parquet(as_text))["unchanged"] == 2

    other = io.BytesIO()
    pq.write_table(pa.table({"weight": [70]}), other)
    problem = net.call("site-1", "/v1/records", **parquet({}) | {"data": other.getvalue()}).json()
    assert "none of the columns of a record" in problem["detail"]


def test_a_period_that_pandas_saved_is_no_number(federation: Callable[..., Federation]) -> None:
    net = federation(1).start()
    periods = pa.array(pandas.Series(pandas.period_range("2026-01-01", periods=2, freq="h")))
    for column in ("hour", "HospAdmTime"):
        problem = net.call("site-1", "/v1/records", **parquet({column: periods})).json()
        assert column in problem["detail"] and "a period" in problem["detail"]
    assert net.persist("site-1", "/v1/status")["records"] == 0
