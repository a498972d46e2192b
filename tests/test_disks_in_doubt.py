"""Nothing is answered from a ledger that may lack an acknowledged request."""

import os
import shutil
from collections.abc import Callable
from pathlib import Path

from federation import Federation, eventually, tamsin

STAY = {"hours": [{"hour": 1, "HR": 92}]}


def waits_saying(net: Federation, site: str, words: str) -> None:
    def has_trouble() -> bool:
        status = net.call(site, "/v1/status").json()
        assert not status["serving"] and not status["leader"]
        return words in (status["trouble"] or "")

    eventually(has_trouble)


def take_snapshot(data: Path, snapshot: Path) -> None:
    """A second link keeps each file's inode, as a file system's snapshot does."""
    shutil.copytree(data, snapshot / "contents")
    shutil.copytree(data, snapshot / "inodes", copy_function=os.link)


def roll_back_in_place(data: Path, snapshot: Path) -> None:
    """Nothing on the disk shows afterwards that it has gone back."""
    shutil.rmtree(data)
    shutil.move(snapshot / "inodes", data)
    shutil.copytree(snapshot / "contents", data, dirs_exist_ok=True)


def cut_power(net: Federation) -> None:
    for node in list(net.processes):
        net.kill(node)
        net.witness(node).unlink()


def test_an_emptied_hub_and_site_on_a_rebooted_machine_do_not_begin_anew(
    federation: Callable[..., Federation],
) -> None:
    net = federation(2, "--lease", "1s").start()
    net.load("site-1", ["patient", "other"])
    (erasure,) = net.erase("site-1", ["patient"], wait="complete")
    cut_power(net)
    for node in ("hub-1", "site-1"):
        shutil.rmtree(net.folder / node / "data")
    net.start("hub-1", "site-1")
    waits_saying(net, "site-1", "wait to hear from site-2")

    net.start("site-2")
    tamsin("recover", net.folder)
    assert net.persist("site-1", f"/v1/erasures/{erasure}")["id"] == erasure


def test_a_first_start_without_its_permit_waits_only_for_the_founders(
    federation: Callable[..., Federation],
) -> None:
    net = federation(2)
    shutil.rmtree(net.folder / "hub-1/data")
    net.start().load("site-1", ["patient"])


def test_after_a_power_cut_the_hubs_wait_for_every_keeper_or_for_an_operators_word(
    federation: Callable[..., Federation],
) -> None:
    net = federation(5, "--lease", "2s").start()
    net.load("site-1", [f"P-{number}" for number in range(20)])
    net.erase("site-1", ["P-0"], wait="complete")
    cut_power(net)
    net.start("hub-1", *net.sites[:4])
    waits_saying(net, "site-1", "wait to hear from site-5;")

    tamsin("recover", net.folder / "site-1", "--nothing-restored")
    (erasure,) = net.erase("site-1", ["P-1"])
    eventually(lambda: net.persist("site-1", f"/v1/erasures/{erasure}")["state"] == "complete")
    assert not net.persist("site-1", "/v1/status")["records_missing"]


def test_a_recovery_that_leaves_nobody_out_does_not_halt_a_sound_ledger(
    federation: Callable[..., Federation],
) -> None:
    net = federation(3, "--lease", "2s").start()
    net.load("site-1", ["patient", "other"])
    net.settle()
    cut_power(net)
    net.start("hub-1", "site-1")
    waits_saying(net, "site-1", "wait to hear from")
    assert net.call("site-1", "/v1/recovery", json={}).status_code == 202
    net.start("site-2")
    waits_saying(net, "site-1", "wait to hear from site-3;")
    net.start("site-3").settle()
    assert not net.persist("site-1", "/v1/status")["records_missing"]


def test_a_removed_hospital_that_took_part_in_a_recovery_still_misses_lost_records(
    federation: Callable[..., Federation],
) -> None:
    net = federation(3, "--lease", "2s", "--approvals", "1").start()
    net.load("site-3", ["patient"])
    net.settle()
    tamsin("remove", net.folder / "site-1", "site-3", "--yes")
    eventually(lambda: "was removed" in (net.call("site-3", "/v1/status").json()["trouble"] or ""))
    net.kill("hub-1")
    shutil.rmtree(net.folder / "hub-1/data")
    net.start("hub-1")
    eventually(lambda: "tamsin recover" in (net.call("site-1", "/v1/status").json()["trouble"] or ""))
    tamsin("recover", net.folder)
    eventually(lambda: net.persist("site-1", "/v1/network")["sites"][2]["roster"] == "known")

    net.kill("site-3")
    shutil.rmtree(net.folder / "site-3/data")
    net.start("site-3")
    eventually(lambda: net.call("site-3", "/v1/status").json()["records_missing"])


def test_a_witness_does_not_vouch_for_a_disk_that_has_since_run_on_another_machine(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net, pair = federation(3, "--lease", "2s").start(), ["hub-1", "site-1"]
    net.load("site-1", ["early"])
    net.settle()
    for site in net.sites:
        eventually((net.folder / site / "data/stamp").exists)
    for node in pair:
        net.kill(node)
        take_snapshot(net.folder / node / "data", tmp_path / node)
    first_machines_memory = net.witness("site-1").read_bytes()
    net.witness("site-1").unlink()
    net.start(*pair).load("site-1", ["late"])
    net.settle()

    for node in pair:
        net.kill(node)
        roll_back_in_place(net.folder / node / "data", tmp_path / node)
    net.witness("site-1").write_bytes(first_machines_memory)
    net.start(*pair)
    eventually(lambda: "tamsin recover" in (net.call("site-2", "/v1/status").json()["trouble"] or ""))
    tamsin("recover", net.folder)
    net.settle()
    assert [net.persist(site, "/v1/status")["records_missing"] for site in net.sites] == [True, False, False]


def test_requests_come_back_from_the_log_that_lies_with_the_trail(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1).start()
    net.load("site-1", ["patient", "other"])
    for node in net.nodes:
        net.kill(node)
        shutil.copytree(net.folder / node / "data", tmp_path / node, ignore=shutil.ignore_patterns("office"))
    net.start()
    held, unheld = net.erase("site-1", ["patient", "elsewhere"], "complete")

    def has_noted(action: str) -> list[str]:
        events = net.persist("site-1", "/v1/audit-trail/latest")["events"]
        return [erasure for event in events if event["action"] == action for erasure in event["pseudonyms"]]

    eventually(lambda: has_noted("patients_erased"))
    cut_power(net)
    shutil.move(net.folder / "site-1/data/office", tmp_path / "site-1")
    for node in net.nodes:
        shutil.rmtree(net.folder / node / "data")
        shutil.copytree(tmp_path / node, net.folder / node / "data")
    net.start()
    for erasure in (held, unheld):
        assert net.persist("site-1", f"/v1/erasures/{erasure}")["state"] == "complete"
    net.settle()
    status = net.persist("site-1", "/v1/status")
    assert status["records"] == 8 and status["trouble"] is None
