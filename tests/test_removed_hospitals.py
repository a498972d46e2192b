"""A recovery knows whom a removed hospital held, whatever has become of that hospital's disk."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest
from federation import Federation, eventually, tamsin
from test_disks_in_doubt import roll_back_in_place, take_snapshot

REMOVED = "site-4"


def trouble(net: Federation, site: str) -> str:
    return net.call(site, "/v1/status").json()["trouble"] or ""


def erased(net: Federation, patient: str) -> dict:
    (erasure,) = net.erase("site-1", [patient], wait="complete")
    eventually(lambda: net.persist("site-1", f"/v1/erasures/{erasure}")["state"] == "complete")
    return net.persist("site-1", f"/v1/erasures/{erasure}")


def remove(net: Federation) -> None:
    tamsin("remove", net.folder / "site-1", REMOVED, "--yes")
    eventually(lambda: "was removed" in trouble(net, REMOVED))
    # Each reply waits for the keepers, who first save the removal and then the roster.
    for patient in ["nobody", "nobody-else"]:
        erased(net, patient)


def lose_the_ledger(net: Federation) -> None:
    net.kill("hub-1")
    shutil.rmtree(net.folder / "hub-1/data")


@pytest.mark.parametrize("disk", ["empty", "backup", "old machine"])
def test_a_removed_hospital_that_vouches_with_an_older_disk_still_answers_for_all_its_patients(
    federation: Callable[..., Federation], tmp_path: Path, disk: str
) -> None:
    net = federation(4, "--lease", "2s", "--approvals", "1").start()
    data = net.folder / REMOVED / "data"
    net.load(REMOVED, ["early"])
    net.settle()
    eventually((data / "stamp").exists)
    net.kill(REMOVED)
    take_snapshot(data, tmp_path)
    first_machines_memory = net.witness(REMOVED).read_bytes()
    net.witness(REMOVED).unlink()
    net.start(REMOVED).load(REMOVED, ["late"])
    net.settle()
    remove(net)

    net.kill(REMOVED)
    lose_the_ledger(net)
    if disk == "old machine":
        roll_back_in_place(data, tmp_path)
        net.witness(REMOVED).write_bytes(first_machines_memory)
    else:
        shutil.rmtree(data)
        if disk == "backup":
            shutil.copytree(tmp_path / "contents", data)
    net.start("hub-1")
    eventually(lambda: "tamsin recover" in trouble(net, "site-1"))
    net.start(REMOVED)
    eventually(lambda: "to vouch" in trouble(net, REMOVED))
    tamsin("recover", net.folder)

    status = erased(net, "late")
    assert (status["outcome"], status.get("unsure_sites", [])) == ("erased", [])
    eventually(lambda: net.call(REMOVED, "/v1/status").json()["records_missing"])


def test_a_loss_that_only_a_removed_hospital_shows_waits_for_an_operator_too(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(4, "--lease", "2s", "--approvals", "1").start()
    others = ["hub-1", "site-1", "site-2", "site-3"]
    net.load("site-1", ["patient", "other"])
    net.settle()
    for node in others:
        net.kill(node)
        shutil.copytree(net.folder / node / "data", tmp_path / "backup" / node)
    net.start(*others).settle()
    remove(net)

    for node in others:
        net.kill(node)
        net.witness(node).unlink()
        shutil.rmtree(net.folder / node / "data")
        shutil.copytree(tmp_path / "backup" / node, net.folder / node / "data")
    net.start(*others)
    for site in others[1:]:
        eventually(lambda site=site: "no operator has consented" in trouble(net, site))
    tamsin("recover", net.folder / "site-2")
    assert net.persist("site-1", "/v1/network")["sites"][3]["state"] == "removed"
