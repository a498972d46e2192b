"""An upgrade takes no chart out of its draft, and gives back the drafts that release 0718e156 dropped or never made.

The two archives are throwaway federations, with their keys. The second goes on from the first. To make them
again, run `python tests/test_earlier_drafts.py PROGRAM_OF_58204880 PROGRAM_OF_0718E156`.
"""

import json
import shutil
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import federation
import pytest
from archives import Unpacked, pack
from federation import Federation, eventually, tamsin
from test_earlier_persons import HERS, HIS, chart, find

FIRST, SECOND = "58204880-former-number", "0718e156-drafts"
URI = "https://fhir.nhs.uk/Id/nhs-number"
ASKED = ["site-1|reissued", "site-1|contested", "national|51", "site-1|linked", "site-1|emptied"]


def statuses(net: Federation) -> list[dict]:
    told = ("id", "state", "outcome", "identifiers", "fenced_at", "purged_at", "completed_at")
    return [{key: erasure.get(key) for key in told} for erasure in find(net, ASKED)]


def set_aside(net: Federation) -> list[int]:
    net.settle()
    return [net.persist(site, "/v1/status")["patients_set_aside"] for site in net.sites]


def drafts_of(net: Federation, id: str) -> list[str]:
    return find(net, [id])[0].get("drafts", [])


def approve_all(net: Federation, id: str) -> None:
    while drafts := drafts_of(net, id):
        review = net.persist("site-1", f"/v1/drafts/{drafts[0]}")["review"]
        net.persist("site-1", f"/v1/drafts/{drafts[0]}/approve?review={review}", json={})


def write_first_history(folder: Path) -> None:
    """Her other chart waits behind the draft of a number that she has lost, and a contested number has a draft."""
    net = Federation(folder, 3, "--ids", "local", "--lease", "2s").start()
    tamsin("systems", "declare", folder / "site-1", "national")
    for site in net.sites:
        net.load(site, [f"other-{number}" for number in range(8)])
    chart(net, "site-1|reissued", HERS, numbers=["national|21"])
    chart(net, "site-2|reissued", HERS, numbers=["national|21"])
    chart(net, "site-1|reissued", HERS, numbers=["national|22"])
    chart(net, "site-1|contested", HERS, numbers=["national|31"])
    chart(net, "site-3|contested", HIS, numbers=["national|31"])
    net.erase("site-1", ["reissued"], "fenced")
    net.erase("site-1", ["contested"], "complete")
    assert set_aside(net) == [0, 1, 1]
    net.close()


def write_second_history(net: Federation) -> None:
    """Leaves open drafts of each kind, an erasure that made none, and a national number under its URI."""
    eventually(lambda: find(net, ["reissued"])[0]["state"] == "complete")
    chart(net, "site-2|twin", HERS, numbers=["national|51"])
    chart(net, "site-2|other-twin", HERS, numbers=["national|51"])
    net.erase("site-1", ["national|51"], "fenced")
    net.load("site-1", ["linked"])
    net.load("site-3", ["linked"])
    net.erase("site-1", ["linked"], "complete")
    net.persist("site-1", "/v1/links", json={"links": [["linked", "site-3|linked"]]})
    chart(net, "site-1|emptied", HERS, numbers=["national|61"])
    chart(net, "site-3|emptied", HERS, numbers=["national|61"])
    chart(net, "site-1|emptied", HERS)
    net.erase("site-1", ["emptied"], "complete")
    for flags in [["--joins-nobody"], []]:
        tamsin("systems", "declare", net.folder / "site-1", URI, *flags)
    chart(net, "site-1|mistyped", HERS, numbers=[f"{URI}|71"])
    chart(net, "site-2|owner", HIS, numbers=[f"{URI}|71"])
    assert set_aside(net) == [0, 2, 2]
    told = {"statuses": statuses(net), "drafts": [drafts_of(net, id) for id in ASKED]}
    (net.folder / "told.json").write_text(json.dumps(told))
    net.close()


@pytest.fixture
def upgraded(tmp_path: Path) -> Iterator[Callable[[str], Federation]]:
    nets: list[Federation] = []

    def start(archive: str) -> Federation:
        nets.append(Unpacked(tmp_path / "net", archive))
        return nets[0].start()

    yield start
    nets[0].close()


def test_a_chart_behind_a_lost_number_stays_out_and_keeps_its_erasure_open(
    upgraded: Callable[[str], Federation],
) -> None:
    net = upgraded(FIRST)
    assert set_aside(net) == [0, 1, 1]
    assert find(net, ["reissued"])[0]["state"] == "fenced"
    approve_all(net, "reissued")
    eventually(lambda: find(net, ["reissued"])[0]["state"] == "complete")
    assert find(net, ["site-2|reissued"])[0]


def test_the_draft_of_a_number_without_records_outlasts_a_lost_ledger(
    upgraded: Callable[[str], Federation],
) -> None:
    net = upgraded(FIRST)
    # The keepers have all that precedes a completion.
    net.erase("site-1", ["other-1"], "complete")
    before = drafts_of(net, "contested")
    net.kill("hub-1")
    shutil.rmtree(net.folder / "hub-1" / "data")
    net.start("hub-1")
    eventually(lambda: "tamsin recover" in net.call("site-1", "/v1/status").text)
    tamsin("recover", net.folder)
    net.settle()
    assert (len(before), drafts_of(net, "contested")) == (2, before)


def test_a_folder_of_0718e156_opens_whole_and_its_drafts_can_be_decided(
    upgraded: Callable[[str], Federation], tmp_path: Path
) -> None:
    net = upgraded(SECOND)
    told = json.loads((net.folder / "told.json").read_text())
    # One chart is back that its upgrade had dropped, and one has the draft that it never gave.
    assert set_aside(net) == [0, 3, 3]
    assert statuses(net) == told["statuses"]
    gained = [set(drafts_of(net, id)) ^ set(old) for id, old in zip(ASKED, told["drafts"], strict=True)]
    assert [len(drafts) for drafts in gained] == [1, 0, 0, 0, 1]

    for draft in drafts_of(net, "contested"):
        net.persist("site-1", f"/v1/drafts/{draft}/cancel", json={})
    for id in ASKED:
        approve_all(net, id)
    eventually(lambda: set_aside(net) == [0, 0, 0] and {it["state"] for it in statuses(net)} == {"complete"})
    charts = ["site-2|reissued", "site-2|twin", "site-2|other-twin", "site-3|linked", "site-3|emptied"]
    assert all(find(net, charts))
    assert find(net, ["site-3|contested"]) == [None]

    net.erase("site-2", [f"{URI}|71"])
    assert find(net, ["site-1|mistyped", "site-2|owner"]) == [None, None]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        federation.TAMSIN = sys.argv[1]
        write_first_history(Path(scratch) / "first")
        pack(Path(scratch) / "first", FIRST)
        federation.TAMSIN = sys.argv[2]
        write_second_history(Unpacked(Path(scratch) / "second", FIRST).start())
        pack(Path(scratch) / "second", SECOND)
