"""What release 58204880 decided about persons stands after the upgrade, although it decided by other rules.

`earlier/58204880-persons.tar.xz` is a throwaway federation, with its keys, that `write_history` left.
To make it again, run `python tests/test_earlier_persons.py PROGRAM_OF_58204880`.
"""

import json
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import federation
import pytest
from archives import Unpacked, pack
from federation import Federation, eventually, tamsin

HERS, HIS = "1950-03-04", "1990-05-05"
ASKED = ["site-1|crossed", "site-1|merged", "site-1|contested", "site-1|undated"]


def chart(net: Federation, id: str, born: str | None, **lists: list[str]) -> None:
    site = id.split("|")[0]
    net.load(site, [id])
    net.persist(site, "/v1/charts", json={"charts": [{"id": id, "birth_date": born} | lists]})


def find(net: Federation, ids: list[str]) -> list[dict]:
    return net.persist("site-1", "/v1/erasures/find", json={"patient_ids": ids})["erasures"]


def observe(net: Federation) -> dict:
    net.settle()
    told = ("id", "state", "outcome", "identifiers", "drafts", "fenced_at", "purged_at", "completed_at")
    statuses = [net.persist(site, "/v1/status") for site in net.sites]
    return {
        "erasures": [{key: erasure.get(key) for key in told} for erasure in find(net, ASKED)],
        "set_aside": [status["patients_set_aside"] for status in statuses],
        "model": statuses[0]["model_version"],
    }


def write_history(folder: Path) -> None:
    """Leaves two erasures that reached further than they would today, and two with drafts."""
    net = Federation(folder, 3, "--ids", "local", "--lease", "2s").start()
    tamsin("systems", "declare", folder / "site-1", "national")
    for site in net.sites:
        net.load(site, [f"other-{number}" for number in range(8)])
    chart(net, "site-1|crossed", HERS, numbers=["national|11", "national|12"])
    chart(net, "site-2|crossed", HERS, numbers=["national|11", "national|13"])
    chart(net, "site-3|crossed", HERS, numbers=["national|13"])
    chart(net, "site-1|duplicate", HIS, numbers=["national|21"])
    chart(net, "site-1|merged", HERS, merged=["national|21"])
    chart(net, "site-1|contested", HERS, numbers=["national|31"])
    chart(net, "site-2|contested", HIS, numbers=["national|31"])
    chart(net, "site-1|undated", HERS, numbers=["national|41"])
    chart(net, "site-3|undated", None, numbers=["national|41"])
    for id in ASKED:
        net.erase("site-1", [id], "fenced" if "undated" in id else "complete")
    (folder / "told.json").write_text(json.dumps(observe(net)))
    net.close()


@pytest.fixture
def net(tmp_path: Path) -> Iterator[Federation]:
    net = Unpacked(tmp_path / "net", "58204880-persons")
    yield net.start()
    net.close()


def test_statuses_drafts_and_the_model_are_as_they_were(net: Federation) -> None:
    told = json.loads((net.folder / "told.json").read_text())
    assert [erasure["identifiers"] for erasure in told["erasures"]] == [6, 3, 1, 1]
    assert told["set_aside"] == [0, 1, 1]
    assert observe(net) == told


def test_each_draft_that_was_waiting_can_still_be_decided(net: Federation) -> None:
    *_, contested, undated = eventually(lambda: find(net, ASKED))
    # One is for the other chart, and one for the number.
    assert [len(contested["drafts"]), len(undated["drafts"])] == [2, 2]
    for draft in contested["drafts"]:
        net.persist("site-1", f"/v1/drafts/{draft}/cancel", json={})
    for draft in undated["drafts"]:
        review = net.persist("site-1", f"/v1/drafts/{draft}")["review"]
        net.persist("site-1", f"/v1/drafts/{draft}/approve?review={review}", json={})
    eventually(lambda: find(net, ["site-1|undated"])[0]["state"] == "complete")
    assert [bool(erasure) for erasure in find(net, ["site-2|contested", "site-3|undated"])] == [False, True]
    eventually(lambda: observe(net)["set_aside"] == [0, 0, 0])


def test_a_load_stores_nothing_if_one_id_is_a_number_that_it_erased_unasked(
    net: Federation, tmp_path: Path
) -> None:
    net.settle()
    site, file = net.folder / "site-2", tmp_path / "icu.csv"
    before = net.persist("site-2", "/v1/status")["records"]
    # The command begins a second request at the first date.
    rows = "P1,e,1,80,0,\nnational|12,e,1,80,0,2026-01-01\nP2,e,1,80,0,2026-01-02\n"
    file.write_text(f"patient_id,encounter_id,hour,HR,SepsisLabel,admission_date\n{rows}")
    with pytest.raises(AssertionError, match="patient 2 in the files"):
        tamsin("load", site, file)
    assert net.persist("site-2", "/v1/status")["records"] == before
    net.erase("site-1", ["national|12"])
    tamsin("load", site, file)
    assert net.persist("site-2", "/v1/status")["records"] == before + 2


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        federation.TAMSIN = sys.argv[1]
        write_history(Path(scratch) / "net")
        pack(Path(scratch) / "net", "58204880-persons")
