"""A completion never changes, and every request has its own line, as clients see them."""

import csv
import json
import shutil
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from federation import TAMSIN, Federation, eventually, tamsin
from test_operations import Receiver, receiver, subscribe  # noqa: F401

from tamsin import Client


def exported(net: Federation, site: str, since: str = "2000-01-01T00:00:00Z") -> list[dict[str, str]]:
    path = f"/v1/erasures/export?from={since}&to=2100-01-01T00:00:00Z&format=csv"
    text = eventually(lambda: (reply := net.call(site, path)).ok and reply.content.decode("utf-8-sig"))
    return list(csv.DictReader(text.splitlines()))


def test_a_backup_that_turns_up_adds_to_a_completion_and_changes_nothing(
    federation: Callable[..., Federation],
    receiver: Receiver,  # noqa: F811
    tmp_path: Path,
) -> None:
    net = federation(3, "--lease", "1s")
    subscribe(net, receiver)
    net.start().load("site-2", ["lost", "other"])
    net.load("site-1", ["lost"])
    net.settle()
    net.kill("site-2")
    net.kill("hub-1")
    shutil.move(net.folder / "site-2/data", tmp_path / "backup")
    shutil.rmtree(net.folder / "hub-1/data")
    net.start("hub-1", "site-2")
    tamsin("recover", net.folder)
    (erasure,) = net.erase("site-1", ["lost"], wait="complete")
    first = net.persist("site-1", f"/v1/erasures/{erasure}")
    assert (first["outcome"], first["unsure_sites"]) == ("erased", ["site-2"])
    (unfound,) = net.erase("site-1", ["other"], wait="fenced")
    waiting = eventually(lambda: (it := net.persist("site-1", f"/v1/erasures/{unfound}"))["waiting_for"] and it)
    assert (waiting["state"], waiting["outcome"], waiting["waiting_for"]) == ("fenced", None, ["site-2"])
    assert "write those records off" in waiting["reason"]

    net.kill("site-2")
    shutil.rmtree(net.folder / "site-2/data")
    shutil.copytree(tmp_path / "backup", net.folder / "site-2/data")
    net.start("site-2")

    def complete_addenda() -> list[dict[str, str]]:
        status = net.persist("site-1", f"/v1/erasures/{erasure}")
        addenda = status.pop("addenda", [])
        assert status == first
        return [addendum for addendum in addenda if addendum["state"] == "complete"]

    (addendum,) = eventually(complete_addenda)
    assert addendum["site"] == "site-2"
    (repeated,) = net.persist("site-3", "/v1/erasures", json={"patient_ids": ["lost"]})["erasures"]
    assert repeated["addenda"] == [addendum]
    assert first["completed_at"] < addendum["accepted_at"] <= addendum["completed_at"] < addendum["due_at"]
    assert net.persist("site-2", "/v1/placements", json={"patient_ids": ["lost"]})["placements"] == [[]]
    for kind in ("addendum.opened", "addendum.complete"):
        assert eventually(lambda kind=kind: receiver.told(kind))[0]["id"] == erasure
    found, other = Client.from_cluster(net.folder).wait([erasure, unfound])
    assert (other.outcome, other.addenda) == ("erased", [])
    assert ([late.site for late in found.addenda], found.unsure_sites) == (["site-2"], ["site-2"])

    certificate = net.persist("site-3", f"/v1/erasures/{erasure}/certificate")
    summary = certificate["content"]["summary"]
    assert summary["addenda"] == [addendum]
    for field in ("outcome", "unsure_sites", "accepted_at", "fenced_at", "purged_at", "completed_at"):
        assert summary[field] == first[field]
    (tmp_path / "certificate.json").write_text(json.dumps(certificate))
    verify = [TAMSIN, "verify", "--trust", net.folder / "trust.json", *2 * [tmp_path / "certificate.json"]]
    for more, code in ([], 4), ([net.folder / "cluster.json"], 1):
        verdict = subprocess.run([*verify, *more], capture_output=True, text=True, check=False)
        assert verdict.returncode == code and "site-2 had lost records" in verdict.stderr
    assert [(line["kind"], line["late_holder"], line["accepted_at"]) for line in exported(net, "site-1")] == [
        ("request", "", first["accepted_at"]),
        ("request", "", waiting["accepted_at"]),
        ("addendum", "site-2", addendum["accepted_at"]),
    ]


def test_every_request_has_its_own_line_in_its_own_period(federation: Callable[..., Federation]) -> None:
    net = federation(2).start()
    cases = [f"LATER-{number}" for number in range(20)]
    for site, case in [("site-2", "FIRST"), *(("site-1", case) for case in cases)]:
        net.persist(site, "/v1/erasures?wait=complete", json={"patient_ids": ["patient"], "reference": case})
    first, *repeats = exported(net, "site-1")
    assert (first["asked_at_site"], first["reference"], first["requested_by"]) == ("site-2", "", "")
    assert list(dict.fromkeys(line["reference"] for line in repeats)) == cases
    assert all(line["kind"] == "repeat" and line["accepted_at"] > first["accepted_at"] for line in repeats)
    assert exported(net, "site-1", since=repeats[0]["accepted_at"]) == repeats
    assert exported(net, "site-2")[0]["reference"] == "FIRST"
    assert net.persist("site-1", f"/v1/erasures/{first['id']}")["reference"] is None


def test_asking_for_a_linked_id_adds_no_request_to_the_first_askers_period(
    federation: Callable[..., Federation],
) -> None:
    net = federation(2).start()
    net.persist("site-1", "/v1/links", json={"links": [["first", "alias"], ["listed", "listed-too"]]})
    net.erase("site-2", ["first", "listed", "listed-too"], wait="complete")
    net.erase("site-1", ["alias"], wait="complete")
    lines = [(line["kind"], line["asked_at_site"]) for line in exported(net, "site-1")]
    assert lines == [("request", "site-2")] * 3 + [("repeat", "site-1")]
    assert [line["kind"] for line in exported(net, "site-2")] == ["request"] * 3


def test_a_request_that_was_turned_down_is_not_credited_with_the_erasure(
    federation: Callable[..., Federation],
) -> None:
    net = federation(2).start()
    net.erase("site-1", ["other"], wait="complete")
    net.kill("hub-1")
    reply = net.call("site-1", "/v1/erasures", json={"patient_ids": ["patient"], "reference": "REFUSED"})
    assert reply.status_code == 503
    net.start("hub-1")
    net.persist(
        "site-1", "/v1/erasures?wait=complete", json={"patient_ids": ["patient"], "reference": "TAKEN"}
    )
    lines = [(line["kind"], line["reference"]) for line in exported(net, "site-1")]
    assert lines[1:3] == [("request", "TAKEN"), ("repeat", "REFUSED")]


def test_a_request_that_a_crashed_site_never_answered_is_not_credited(
    federation: Callable[..., Federation],
) -> None:
    net = federation(2).start()
    net.persist(
        "site-1", "/v1/erasures?wait=complete", json={"patient_ids": ["other"], "reference": "ANSWERED"}
    )
    net.kill("hub-1")
    log = net.folder / "site-1.log"
    logged = log.read_text().count("erasure requested")
    with ThreadPoolExecutor() as pool:
        request = {"patient_ids": ["patient"], "reference": "UNANSWERED"}
        reply = pool.submit(net.call, "site-1", "/v1/erasures", json=request)
        eventually(lambda: log.read_text().count("erasure requested") > logged)
        net.kill("site-1")
        assert reply.exception()
    net.start("hub-1", "site-1")
    request = {"patient_ids": ["other", "patient"], "reference": "AGAIN"}
    receipts = net.persist("site-1", "/v1/erasures?wait=complete", json=request)["erasures"]
    for _ in range(2):
        cases = [net.persist("site-1", f"/v1/erasures/{receipt['id']}")["reference"] for receipt in receipts]
        assert cases == ["ANSWERED", "AGAIN"]
        net.kill("site-1")
        net.start("site-1")


def test_an_acknowledged_request_that_returns_keeps_its_deadline_though_somebody_has_asked_again(
    federation: Callable[..., Federation],
) -> None:
    net = federation(2, "--lease", "1s").start()
    net.load("site-2", ["patient", "other"])
    net.settle()
    net.kill("site-1")
    (erasure,) = net.erase("site-2", ["patient"])
    first = net.persist("site-2", f"/v1/erasures/{erasure}")["due_at"]
    net.kill("site-2")
    net.kill("hub-1")
    shutil.rmtree(net.folder / "hub-1/data")
    net.start("hub-1", "site-1")
    net.call("site-1", "/v1/recovery", json={"without": ["site-2"]})
    eventually(lambda: "tamsin remove" in net.call("site-1", "/v1/status").text)
    assert net.call("site-1", f"/v1/erasures/{erasure}").status_code == 503
    tamsin("remove", net.folder / "site-1", "site-2", "--yes")
    net.erase("site-1", ["patient"])
    assert net.persist("site-1", f"/v1/erasures/{erasure}")["due_at"] > first

    net.start("site-2")
    tamsin("recover", net.folder / "site-2")
    net.erase("site-1", ["patient"], wait="complete")
    assert net.persist("site-1", f"/v1/erasures/{erasure}")["due_at"] == first


def test_the_addendum_of_a_linked_id_is_listed_once_that_id_is_asked_for(
    federation: Callable[..., Federation],
    receiver: Receiver,  # noqa: F811
) -> None:
    net = federation(4, "--lease", "1s")
    subscribe(net, receiver)
    net.start().load("site-4", ["third"])
    net.settle()
    net.persist("site-2", "/v1/links", json={"links": [["first", "second"]]})
    net.erase("site-2", ["first"], wait="complete")
    net.kill("site-4")
    (draft,) = net.persist("site-2", "/v1/links", json={"links": [["second", "third"]]})["drafts"]
    net.persist("site-2", f"/v1/drafts/{draft}/approve", json={})
    (second,) = net.erase("site-1", ["second"])
    assert second in [each["id"] for each in net.persist("site-1", "/v1/addenda")["erasures"]]
    net.start("site-4")
    for kind in ("addendum.opened", "addendum.complete"):
        eventually(lambda kind=kind: second in [each["id"] for each in receiver.told(kind)])
    assert [line["kind"] for line in exported(net, "site-1") if line["id"] == second].count("addendum") == 1
