"""What the Python client refuses before it sends anything, and how its refusals travel between processes."""

import pickle

import pandas
import pytest

import tamsin
from tamsin.errors import ApprovalRequired, DraftsRefused


@pytest.fixture
def site(federation):
    return tamsin.Client.from_cluster(federation(1).start().folder)


def test_a_period_is_no_hour(site):
    stay = pandas.DataFrame({"patient_id": "MRN-1", "encounter_id": "1", "HR": [80.0, 90.0], "SepsisLabel": 0})
    with pytest.raises(tamsin.TamsinError, match="column Hour"):
        site.load(stay.assign(Hour=pandas.period_range("2026-01-01", periods=2, freq="D")))
    site.load(stay.assign(Hour=[1, 2]))


@pytest.mark.parametrize("error", [ApprovalRequired("waits", ["1", "2"], ["a"]), DraftsRefused({"1": "gone"}, ["a"])])
def test_a_refusal_survives_pickling(error):
    error.note_applied(["a"])
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))
