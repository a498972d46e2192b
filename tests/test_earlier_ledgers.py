"""A ledger from before the keepers goes on after the upgrade, and the keepers come to save all of it.

`earlier/6881317d-history.tar.xz` is a throwaway federation, with its keys, that `write_history` left.
`earlier/d5d8d780-upgraded.tar.xz` is the same one after that release has run on it. To make both again, run
`python tests/test_earlier_ledgers.py PROGRAM_OF_6881317d PROGRAM_OF_d5d8d780`.
"""

import json
import shutil
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import federation
import pytest
from archives import Unpacked, pack
from federation import Federation, eventually, tamsin

MEMBERS, REMOVED = ["site-1", "site-2", "site-3"], ["site-4", "site-5", "site-6"]


def status(net: Federation, erasure: str) -> dict:
    return net.persist("site-1", f"/v1/erasures/{erasure}")


def write_history(folder: Path) -> None:
    """Removes half the hospitals, and leaves one erasure with a late holder and one that is only fenced."""
    net = Federation(folder, 6, "--approvals", 1, "--lease", "2s", "--shards", 1, "--slices", 1).start()
    for site in MEMBERS:
        net.load(site, [f"{site}-{number}" for number in range(4)])
    net.settle()
    for site in REMOVED:
        tamsin("remove", folder / "site-1", site, "--yes")
        net.kill(site)
    (amended,) = net.erase("site-2", ["former-number"], "complete")
    (linked,) = net.persist("site-2", "/v1/links", json={"links": [["former-number", "site-2-1"]]})[
        "erasures"
    ]
    eventually(lambda: status(net, linked["id"])["state"] == "complete")
    net.kill("site-3")
    (fenced,) = net.erase("site-1", ["site-3-1"], "fenced")
    told = {"amended": amended, "fenced": fenced, "fenced_at": status(net, fenced)["fenced_at"]}
    assert told["fenced_at"]
    (folder / "told.json").write_text(json.dumps(told))
    net.erase("site-2", ["site-2-2"], "complete")
    net.settle()
    net.close()


@pytest.fixture(params=["6881317d-history", "d5d8d780-upgraded"])
def net(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Federation]:
    net = Unpacked(tmp_path / "net", request.param)
    yield net
    net.close()


def test_the_members_go_on_without_the_hospitals_that_were_removed(net: Federation) -> None:
    net.start("hub-1", *MEMBERS)
    (erasure,) = net.erase("site-1", ["site-1-1"])
    eventually(lambda: status(net, erasure)["state"] == "complete")


def test_a_request_that_comes_while_the_trail_is_checked_halts_nothing(net: Federation) -> None:
    net.start("hub-1", "site-1")
    eventually(lambda: "site-2" in (net.call("site-1", "/v1/status").json()["trouble"] or ""))
    with ThreadPoolExecutor(24) as pool:
        asked = [pool.submit(net.erase, "site-1", [f"early-{number}"]) for number in range(24)]
        net.start(*MEMBERS[1:])
        for (erasure,) in (each.result() for each in asked):
            assert status(net, erasure)["accepted_at"]


def test_addenda_and_times_outlast_the_ledger_and_their_hospitals_disk(net: Federation) -> None:
    told = json.loads((net.folder / "told.json").read_text())
    net.start("hub-1", *MEMBERS)
    eventually(lambda: status(net, told["fenced"])["state"] == "complete")
    addenda = status(net, told["amended"])["addenda"]
    assert [(addendum["site"], addendum["state"]) for addendum in addenda] == [("site-2", "complete")]

    for node in ["hub-1", "site-2"]:
        net.kill(node)
        shutil.rmtree(net.folder / node / "data")
    net.start("hub-1", "site-2")
    eventually(lambda: "tamsin recover" in net.call("site-1", "/v1/status").text)
    for site in MEMBERS:
        assert net.call(site, "/v1/recovery", json={}).ok
    net.erase("site-1", ["taken-once-the-ledger-is-recovered"])
    assert status(net, told["amended"]).get("addenda") == addenda
    assert status(net, told["fenced"])["fenced_at"] == told["fenced_at"]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        federation.TAMSIN = sys.argv[1]
        write_history(Path(scratch) / "first")
        pack(Path(scratch) / "first", "6881317d-history")
        federation.TAMSIN = sys.argv[2]
        upgraded = Unpacked(Path(scratch) / "second", "6881317d-history").start("hub-1", *MEMBERS)
        upgraded.settle()
        assert upgraded.call("site-1", "/v1/erasures", json={"patient_ids": ["site-1-2"]}).status_code == 503
        upgraded.close()
        pack(upgraded.folder, "d5d8d780-upgraded")
