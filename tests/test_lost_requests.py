"""Every node goes back to the night before. The recovery logs lie with the audit trails, so nothing is lost but records."""

import json
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from federation import Federation, eventually, tamsin

PAIR = {"links": [["patient", "other"]]}
TRIPLE = {"links": [["patient", "alias", "other"]]}
OTHERS_PAIRS = {"links": [["patient", "other"], ["alias", "other"]]}
TOO_LONG = {"links": PAIR["links"] + [["frequent", f"chart-{number}"] for number in range(70)]}
NUMBER = "national|4817263"
IDS = ["patient", "alias", "other", "erased", NUMBER]


def back_up(net: Federation, backups: Path) -> None:
    for node in net.nodes:
        net.kill(node)
        shutil.copytree(net.folder / node / "data", backups / node)
    net.start()


def put_back(net: Federation, backups: Path) -> dict[str, Path]:
    """Reboots every machine, and gives it its backup in place of its data. Returns the sites' present trails."""
    net.close()
    present = backups / f"present-{len(list(backups.iterdir()))}"
    present.mkdir()
    for node in net.nodes:
        shutil.move(net.folder / node / "data", present / node)
        shutil.copytree(backups / node, net.folder / node / "data")
    return {site: present / site / "office" for site in net.sites}


def keep_trails(net: Federation, trails: dict[str, Path]) -> None:
    """Leaves each trail in place with the backup's inside it, as the runbook of 58204880 does."""
    for site, trail in trails.items():
        office = net.folder / site / "data/office"
        shutil.move(office, trail / "restored-1")
        shutil.move(trail, office)


def add_trail(net: Federation, site: str, trail: Path, name: str = "restored-2") -> None:
    shutil.copytree(trail, net.folder / site / "data/office" / name)


def restore(net: Federation, backups: Path) -> None:
    keep_trails(net, put_back(net, backups))
    net.start()


def with_mirror(net: Federation) -> Federation:
    settings = net.folder / "site-1/site.toml"
    settings.write_text(f'mirror = "{net.folder / "mirror"}"\n' + settings.read_text())
    return net


def noted(net: Federation, action: str) -> list[str]:
    events = net.persist("site-1", "/v1/audit-trail/latest")["events"]
    return [pseudonym for event in events if event["action"] == action for pseudonym in event["pseudonyms"]]


def erasure_of(net: Federation, patient: str) -> dict[str, Any]:
    return net.persist("site-1", "/v1/erasures/find", json={"patient_ids": [patient]})["erasures"][0] or {}


def trouble(net: Federation, site: str = "site-1") -> str:
    return net.call(site, "/v1/status").json()["trouble"] or ""


def bearer(net: Federation, site: str, name: str, role: str) -> dict[str, str]:
    token = tamsin("token", "create", net.folder / site, name, "--role", role).strip()
    return {"Authorization": f"Bearer {token}"}


def chart(day: int, **fields: object) -> dict[str, object]:
    return {"charts": [{"id": "patient", "updated_at": f"2025-01-0{day}T00:00:00Z", **fields}]}


# Each call is a sender, a route and a body. The backup is made at `None`.
HISTORIES: dict[str, list[tuple[str, str, object] | None]] = {
    "a link": [None, ("officer", "links", PAIR)],
    "a withdrawal": [("officer", "links", TRIPLE), None, ("officer", "links/withdraw", OTHERS_PAIRS)],
    "a list and the withdrawal of a part": [
        None,
        ("officer", "links", TRIPLE),
        ("officer", "links/withdraw", OTHERS_PAIRS),
    ],
    "a restoration": [
        ("officer", "links", PAIR),
        ("officer", "links/withdraw", PAIR),
        None,
        ("officer", "links?restore=true", PAIR),
    ],
    "a restoration elsewhere and a second withdrawal": [
        ("officer", "links", PAIR),
        ("officer", "links/withdraw", PAIR),
        None,
        ("stranger", "links?restore=true", PAIR),
        ("officer", "links/withdraw", PAIR),
    ],
    "a refused restoration": [
        ("officer", "links", PAIR),
        None,
        ("officer", "links/withdraw", PAIR),
        ("officer", "links?restore=true", TOO_LONG),
    ],
    "a refused withdrawal": [
        None,
        ("officer", "links", PAIR),
        ("officer", "links/withdraw", {"links": [*PAIR["links"], ["erased", "somebody"]]}),
    ],
    "a feed's withdrawal beside an officer's link": [
        ("feed", "links", PAIR),
        None,
        ("officer", "links", PAIR),
        ("feed", "links/withdraw", PAIR),
    ],
    "a feed's withdrawal from its longer list": [
        None,
        ("feed", "links", TRIPLE),
        ("feed", "links/withdraw", OTHERS_PAIRS),
    ],
    "another hospital's feed's withdrawal before an officer's link": [
        ("stranger's feed", "links", PAIR),
        ("stranger's feed", "links/withdraw", PAIR),
        None,
        ("officer", "links", PAIR),
    ],
    "a link that was skipped as withdrawn": [
        None,
        ("feed", "links", PAIR),
        ("feed", "links/withdraw", PAIR),
        ("officer", "links", PAIR),
    ],
    "an undone merge": [
        ("officer", "charts", chart(1, merged=["alias", "other"])),
        None,
        ("officer", "charts", chart(2, merged=["alias"])),
    ],
    "an outdated chart": [
        ("officer", "charts", chart(2, merged=["other"])),
        None,
        ("officer", "charts", chart(1)),
    ],
    "a corrected date of birth": [
        ("officer", "charts", chart(1, numbers=[NUMBER], birth_date="1950-03-04")),
        ("stranger", "charts", {"charts": [{"id": "other", "numbers": [NUMBER], "birth_date": "1950-03-04"}]}),
        None,
        ("officer", "charts", chart(2, numbers=[NUMBER], birth_date="1988-07-22")),
    ],
    "an erasure with its links": [
        None,
        ("officer", "links", PAIR),
        ("stranger", "erasures?wait=complete", {"patient_ids": ["patient"], "reference": "DSR-1"}),
    ],
}
REFUSALS = {"a refused restoration": [422], "a refused withdrawal": [409]}
# A preview shows no withdrawal. After these histories, this sender's list must be skipped as withdrawn.
BARRED = {
    "a withdrawal": ("officer", PAIR),
    "a list and the withdrawal of a part": ("officer", TRIPLE),
    "a restoration elsewhere and a second withdrawal": ("officer", PAIR),
    "a refused restoration": ("officer", PAIR),
    "a feed's withdrawal from its longer list": ("feed", TRIPLE),
    "a link that was skipped as withdrawn": ("officer", PAIR),
}


@pytest.mark.parametrize("history", HISTORIES)
def test_a_restore_of_every_node_changes_nobodys_links_or_erasure(
    federation: Callable[..., Federation], tmp_path: Path, history: str
) -> None:
    def shown() -> list[object]:
        asked = {"patient_ids": IDS}
        previews = net.persist("site-1", "/v1/erasures/preview", json=asked)["patients"]
        erasures = net.persist("site-2", "/v1/erasures/find", json=asked)["erasures"]
        fields = ["state", "outcome", "identifiers", "drafts", "reference", "requested_by"]
        fields += ["accepted_at", "fenced_at", "purged_at", "completed_at"]
        return [previews, [[(erasure or {}).get(field) for field in fields] for erasure in erasures]]

    def send(sender: str, route: str, body: object) -> int | None:
        site, headers = senders[sender]
        status = net.call(site, f"/v1/{route}", json=body, headers=dict(headers)).status_code
        return None if status == 503 else status

    net = federation(2, "--lease", "2s")
    senders = {
        "officer": ("site-1", {}),
        "feed": ("site-1", bearer(net, "site-1", "feed", "load")),
        "stranger": ("site-2", {}),
        "stranger's feed": ("site-2", bearer(net, "site-2", "feed", "load")),
    }
    net.start().load("site-1", IDS[:3])
    tamsin("systems", "declare", net.folder / "site-1", "national")
    net.erase("site-1", ["erased"], "complete")
    statuses = []
    for call in HISTORIES[history]:
        if call is None:
            back_up(net, tmp_path)
        else:
            statuses.append(eventually(lambda: send(*call)))
    assert [status for status in statuses if status >= 300] == REFUSALS.get(history, [])
    before = shown()
    restore(net, tmp_path)
    net.settle()
    assert shown() == before
    if history in BARRED:
        sender, body = BARRED[history]
        site, headers = senders[sender]
        assert net.persist(site, "/v1/links", json=body, headers=dict(headers))["withdrawn"] == [1]


def test_a_restored_erasure_has_a_certificate_that_verifies(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(2, "--lease", "2s").start()
    net.load("site-1", ["patient", "kept"])
    net.load("site-2", ["other"])
    back_up(net, tmp_path)
    net.persist("site-1", "/v1/links", json=PAIR)
    (erasure,) = net.erase("site-2", ["patient"], "complete")
    restore(net, tmp_path)
    certificate = net.persist("site-2", f"/v1/erasures/{erasure}/certificate")
    (tmp_path / "certificate.json").write_text(json.dumps(certificate))
    tamsin("verify", "--trust", net.folder / "trust.json", tmp_path / "certificate.json")
    assert [net.persist(site, "/v1/status")["records"] for site in net.sites] == [8, 0]
    assert noted(net, "request_recovered") == []


def test_a_mirror_alone_brings_back_another_hospitals_requests(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = with_mirror(federation(3, "--lease", "2s")).start()
    net.load("site-2", ["patient", "kept"])
    back_up(net, tmp_path)
    # A hospital that the hubs have not heard since they started would keep the erasure open.
    net.settle()
    # Site-1 neither takes the request nor holds the patient. With site-3 away, it must have saved a copy.
    net.kill("site-3")
    net.erase("site-2", ["patient"], "complete")
    before = erasure_of(net, "patient")
    put_back(net, tmp_path)
    shutil.rmtree(net.folder / "site-1/data")
    net.start().settle()
    assert erasure_of(net, "patient")["completed_at"] == before["completed_at"]
    assert net.persist("site-2", "/v1/status")["records"] == 8


@pytest.mark.parametrize("is_added_late", [False, True])
def test_the_logs_of_an_abandoned_history_and_of_the_present_one_are_both_given_back(
    federation: Callable[..., Federation], tmp_path: Path, is_added_late: bool
) -> None:
    net = federation(1, "--lease", "2s").start()
    net.load("site-1", ["patient", "other", "first", "second"])
    net.persist("site-1", "/v1/links", json=PAIR)
    back_up(net, tmp_path)
    net.persist("site-1", "/v1/links/withdraw", json=PAIR)
    net.erase("site-1", ["first"], "complete")
    first = erasure_of(net, "first")
    abandoned = put_back(net, tmp_path)["site-1"]
    net.start()
    assert not erasure_of(net, "first")
    # This history grows longer than the abandoned one, so the newest head does not show the loss.
    for number in range(20):
        net.erase("site-1", [f"nobody-{number}"])
    net.erase("site-1", ["second"], "complete")
    second = erasure_of(net, "second")
    if is_added_late:
        net.kill("site-1")
    else:
        keep_trails(net, put_back(net, tmp_path))
    add_trail(net, "site-1", abandoned)
    net.start(*(["site-1"] if is_added_late else [])).settle()
    for id, before in {"first": first, "second": second}.items():
        assert erasure_of(net, id)["completed_at"] == before["completed_at"]
    net.erase("site-1", ["patient"], "complete")
    status = net.persist("site-1", "/v1/status")
    assert not erasure_of(net, "other") and status["records"] == 8 and status["records_missing"]
    office = net.folder / "site-1/data/office"
    eventually(lambda: [path.name for path in office.iterdir() if path.is_dir()] == ["recovery-log"])


def test_a_backup_from_before_a_recovery_halts_nothing_and_raises_no_alarm(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(2, "--lease", "2s").start()
    net.load("site-1", ["patient", "kept"])
    net.erase("site-1", ["patient"], "complete")
    net.kill("hub-1")
    net.kill("site-1")
    old = shutil.copytree(net.folder / "site-1/data/office", tmp_path / "old")
    shutil.rmtree(net.folder / "hub-1/data")
    net.start("hub-1", "site-1")
    eventually(lambda: "tamsin recover" in trouble(net))
    tamsin("recover", net.folder)
    net.settle()
    recoveries = len(net.persist("site-2", "/v1/audit-trail/latest")["unwitnessed"])
    net.kill("site-1")
    add_trail(net, "site-1", old)
    net.start("site-1").settle()
    assert not net.persist("site-1", "/v1/status")["records_missing"]
    assert len(net.persist("site-2", "/v1/audit-trail/latest")["unwitnessed"]) == recoveries


def test_another_sites_log_is_left_alone(federation: Callable[..., Federation]) -> None:
    net = federation(2, "--lease", "2s").start()
    net.load("site-2", ["patient"])
    net.kill("site-1")
    add_trail(net, "site-1", net.folder / "site-2/data/office")
    net.start("site-1").settle()
    (erasure,) = net.erase("site-1", ["patient"], "complete")
    assert "site-1" not in json.dumps(net.persist("site-1", f"/v1/erasures/{erasure}/holders"))
    assert (net.folder / "site-1/data/office/restored-2/recovery-log/notes").exists()


def test_the_mirror_of_an_abandoned_history_gives_back_its_erasure(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = with_mirror(federation(1, "--lease", "2s")).start()
    net.load("site-1", ["patient", "kept"])
    back_up(net, tmp_path)
    net.erase("site-1", ["patient"], "complete")
    put_back(net, tmp_path)
    abandoned = shutil.move(net.folder / "mirror", tmp_path / "abandoned")
    net.start().settle()
    assert not erasure_of(net, "patient")
    net.kill("site-1")
    shutil.rmtree(net.folder / "mirror")
    shutil.move(abandoned, net.folder / "mirror")
    net.start("site-1").settle()
    assert erasure_of(net, "patient") and net.persist("site-1", "/v1/status")["records"] == 8
