"""What the Python client refuses before it sends anything, and how its refusals travel between processes."""

import pickle
import uuid

import pandas
import pyarrow
import pytest

import tamsin
from tamsin.errors import ApprovalRequired, DraftsRefused
from tamsin.frames import refuse_conflicts, whole_patients


@pytest.fixture
def site(federation):
    return tamsin.Client.from_cluster(federation(1).start().folder)


def test_a_period_is_no_hour(site):
    stay = pandas.DataFrame({"patient_id": "MRN-1", "encounter_id": "1", "HR": [80.0, 90.0], "SepsisLabel": 0})
    with pytest.raises(tamsin.TamsinError, match="column hour: the column.s type is a period"):
        site.load(stay.assign(Hour=pandas.period_range("2026-01-01", periods=2, freq="D")))
    site.load(stay.assign(Hour=[1, 2]))


@pytest.mark.parametrize("error", [ApprovalRequired("waits", ["1", "2"], ["a"]), DraftsRefused({"1": "gone"}, ["a"])])
def test_a_refusal_survives_pickling(error):
    error.note_applied(["a"])
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))


def test_two_rows_under_one_key_are_refused_if_the_ids_are_uuids() -> None:
    ids = pyarrow.array([uuid.UUID(int=2**128 - n).bytes for n in (1, 2, 1)], pyarrow.uuid())
    table = pyarrow.table({"patient_id": ids, "encounter_id": ids, "hour": [1, 1, 1], "HR": [80, 85, 90]})
    with pytest.raises(tamsin.TamsinError, match="row 3, column HR: differs from row 1"):
        refuse_conflicts(table)
    assert sorted(rows.tolist() for rows in whole_patients(table, 2)) == [[0, 2], [1]]
