"""A restored audit trail shows something of which no recovery log is left, as after an earlier release's backup.

To make the archive again, run this file with the program of 58204880 in `TAMSIN`.
"""

import shutil
import signal
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from archives import Unpacked, pack
from federation import TAMSIN, Federation, eventually, tamsin
from test_backups import lose_data
from test_lost_requests import (
    NUMBER,
    PAIR,
    add_trail,
    back_up,
    bearer,
    chart,
    erasure_of,
    keep_trails,
    noted,
    put_back,
    trouble,
    with_mirror,
)

ARCHIVE = "58204880-restored-by-the-runbook"


def without_logs(trails: dict[str, Path]) -> dict[str, Path]:
    for trail in trails.values():
        shutil.rmtree(trail / "recovery-log", ignore_errors=True)
    return trails


def lost(net: Federation, site: str = "site-1") -> list[dict[str, Any]]:
    return net.persist(site, "/v1/recovery/lost")["lost"]


def recover(net: Federation, *flags: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([TAMSIN, "recover", net.folder, *flags], capture_output=True, text=True, check=False)


def await_halt(net: Federation, site: str = "site-1") -> None:
    eventually(lambda: "tamsin recover" in trouble(net, site) and "wait to hear" not in trouble(net, site))


def confirm_all(net: Federation) -> list[list[str]]:
    """Recovers the ledger as the command says. Returns the words of each line that it listed."""
    await_halt(net)
    listed, done = [], recover(net)
    while done.returncode == 3:
        lines = [line.split() for line in done.stdout.splitlines()[1:]]
        assert lines, done.stderr
        assert not any(is_serving(net, site) for site in net.sites)
        listed += lines
        done = recover(net, "--confirm", ",".join(line[0] for line in lines))
    assert done.returncode == 0, done.stderr
    net.settle()
    return listed


def is_serving(net: Federation, site: str) -> bool:
    return net.call(site, "/readyz").ok


def write_past(net: Federation, backups: Path) -> None:
    """After the backup come a withdrawal, a cancellation, an erasure, and a request for somebody whom nobody holds."""
    index = bearer(net, "site-1", "index", "index")
    net.start().load("site-1", ["patient", "other", "erased", "bob", "carl"])
    net.load("site-2", ["held", "kept"])
    net.persist("site-1", "/v1/links", json=PAIR)
    net.erase("site-1", ["erased"], "complete")
    wrong = {"links": [["erased", "bob", "carl"]]}
    (draft,) = net.persist("site-1", "/v1/links", json=wrong, headers=index)["drafts"]
    back_up(net, backups)
    net.persist("site-1", "/v1/links/withdraw", json=PAIR)
    net.persist("site-1", f"/v1/drafts/{draft}/cancel", json={})
    net.load("site-2", ["late"])
    for id, case in [("held", "DSR-1"), ("late", "DSR-2"), ("nobody", "DSR-3")]:
        net.persist("site-1", "/v1/erasures?wait=complete", json={"patient_ids": [id], "reference": case})
    eventually(lambda: net.call("site-2", "/v1/audit-trail/latest").text.count("patients_erased") == 2)
    keep_trails(net, without_logs(put_back(net, backups)))


@pytest.mark.parametrize("release", ["58204880", "this one"])
def test_nothing_is_served_until_an_officer_has_confirmed_what_only_the_trails_show(
    federation: Callable[..., Federation], tmp_path: Path, request: pytest.FixtureRequest, release: str
) -> None:
    if release == "58204880":
        net = Unpacked(tmp_path / "earlier", ARCHIVE)
        request.addfinalizer(net.close)
    else:
        net = federation(2, "--lease", "2s")
        write_past(net, tmp_path)
    listed = confirm_all(net.start())
    assert sorted((line[1], line[3]) for line in listed) == [
        ("site-1", "draft_cancelled"),
        *[("site-1", "erasure_requested")] * 3,
        ("site-1", "withdrawal_confirmed"),
        *[("site-2", "patients_erased")] * 2,
    ]
    status = net.persist("site-2", "/v1/status")
    assert status["records"] == 8 and status["records_missing"]
    for site in net.sites:
        net.persist(site, "/v1/records/write-off", json={"all": True})
    eventually(lambda: all(erasure_of(net, id)["state"] == "complete" for id in ["held", "late", "nobody"]))
    assert erasure_of(net, "held")["accepted_at"] <= max(line[2] for line in listed)
    net.erase("site-2", ["patient", "carl"], "complete")
    assert not erasure_of(net, "other") and not erasure_of(net, "bob")
    assert net.call("site-1", "/v1/audit-trail/latest").text.count("loss_confirmed") == 5


def lose_an_erasure(net: Federation, backups: Path) -> dict[str, Path]:
    net.start().load("site-1", ["patient", "kept"])
    back_up(net, backups)
    net.erase("site-1", ["patient"], "complete")
    eventually(lambda: noted(net, "patients_erased"))
    return without_logs(put_back(net, backups))


def test_a_restart_at_any_step_ends_no_wait(federation: Callable[..., Federation], tmp_path: Path) -> None:
    def restart() -> None:
        for node in net.nodes:
            net.kill(node)
        net.start()

    net = federation(1, "--lease", "2s")
    keep_trails(net, lose_an_erasure(net, tmp_path))
    # The trail is merged by now, and no hub has been heard.
    net.start("site-1").kill("site-1")
    await_halt(net.start())
    restart()
    await_halt(net)
    assert recover(net).returncode == 3
    restart()
    assert not is_serving(net, "site-1")
    assert confirm_all(net)
    assert erasure_of(net, "patient") and net.persist("site-1", "/v1/status")["records"] == 8
    restart()
    net.settle()
    assert not lost(net)


def test_a_trail_that_turns_up_later_halts_a_ledger_that_is_in_use(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(2, "--lease", "2s")
    trail = lose_an_erasure(net, tmp_path)["site-1"]
    net.start().erase("site-1", ["meanwhile"], "complete")
    eventually(lambda: net.persist("site-1", "/v1/audit-trail/latest")["is_witnessed"])
    net.kill("site-1")
    add_trail(net, "site-1", trail)
    await_halt(net.start("site-1"), "site-2")
    assert confirm_all(net)
    assert erasure_of(net, "patient") and erasure_of(net, "meanwhile")


def test_the_others_go_on_without_a_hospital_whose_trail_halts_them_and_remove_it(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(3, "--lease", "2s", "--approvals", 1).start()
    net.load("site-2", ["kept"])
    back_up(net, tmp_path)
    net.erase("site-1", ["nobody"])
    trail = without_logs(put_back(net, tmp_path))["site-1"]
    net.start().settle()
    net.kill("site-1")
    add_trail(net, "site-1", trail)
    await_halt(net.start("site-1"), "site-2")
    assert recover(net, "--without", "site-1").returncode == 0
    eventually(lambda: is_serving(net, "site-2"))
    tamsin("remove", net.folder / "site-2", "site-1", "--yes")
    net.erase("site-2", ["somebody"])
    net.kill("site-1")
    net.start("site-1")
    eventually(lambda: "was removed" in trouble(net))
    net.settle("site-2", "site-3")


def test_only_an_officer_decides_and_a_proven_erasure_cannot_be_dismissed(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1, "--lease", "2s")
    auditor, officer = bearer(net, "site-1", "auditor", "audit"), bearer(net, "site-1", "officer", "erase")
    net.start().load("site-1", ["patient", "kept"])
    back_up(net, tmp_path)
    net.erase("site-1", ["nobody"])
    net.erase("site-1", ["patient"], "complete")
    eventually(lambda: noted(net, "patients_erased"))
    keep_trails(net, without_logs(put_back(net, tmp_path)))
    await_halt(net.start())
    assert recover(net).returncode == 3
    request, _, proven = lost(net)
    assert (request["may_be_dismissed"], proven["may_be_dismissed"]) == (True, False)

    def decide(headers: dict[str, str], **decision: list[str]) -> int:
        return net.call("site-1", "/v1/recovery/lost", json=decision, headers=headers).status_code

    assert decide(auditor, confirm=[proven["id"]]) == 403
    assert decide(officer, dismiss=[proven["id"]]) == 422
    assert decide(officer, confirm=[proven["id"], "17"]) == 422
    assert len(lost(net)) == 3 and not is_serving(net, "site-1")
    assert decide(officer, confirm=[proven["id"]], dismiss=[request["id"]]) == 202
    net.settle()
    assert erasure_of(net, "patient")["id"] in proven["erasures"] and not erasure_of(net, "nobody")


def test_an_erasure_whose_certificate_the_trail_shows_cannot_be_dismissed(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1, "--lease", "2s").start()
    back_up(net, tmp_path)
    (erasure,) = net.erase("site-1", ["nobody"], "complete")
    net.persist("site-1", f"/v1/erasures/{erasure}/certificate")
    eventually(lambda: noted(net, "certificate_issued"))
    keep_trails(net, without_logs(put_back(net, tmp_path)))
    await_halt(net.start())
    assert recover(net).returncode == 3
    assert recover(net, "--dismiss", ",".join(line["id"] for line in lost(net))).returncode == 1
    confirm_all(net)
    assert erasure_of(net, "nobody")["id"] == erasure


def test_a_certificate_of_another_hospitals_erasure_makes_no_request_of_this_one(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(2, "--lease", "2s").start()
    net.load("site-2", ["patient"])
    back_up(net, tmp_path)
    (erasure,) = net.erase("site-2", ["patient"], "complete")
    net.persist("site-1", f"/v1/erasures/{erasure}/certificate")
    eventually(lambda: noted(net, "certificate_issued"))
    keep_trails(net, without_logs(put_back(net, tmp_path)))
    await_halt(net.start())
    assert recover(net).returncode == 3
    assert not lost(net)
    assert any(erasure in line["erasures"] for line in net.persist("site-2", "/v1/recovery/lost")["lost"])


def test_a_dismissed_withdrawal_halts_nobody_at_the_next_restore(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1, "--lease", "2s").start()
    net.persist("site-1", "/v1/links", json=PAIR)
    back_up(net, tmp_path)
    net.persist("site-1", "/v1/links/withdraw", json=PAIR)
    keep_trails(net, without_logs(put_back(net, tmp_path)))
    await_halt(net.start())
    assert recover(net).returncode == 3
    assert recover(net, "--dismiss", ",".join(line["id"] for line in lost(net))).returncode == 0
    net.kill("site-1")
    for command in ("backup", "restore"):
        tamsin(command, net.folder / "site-1", tmp_path / "shelf")
    net.start("site-1")
    eventually(lambda: net.call("site-1", "/v1/audit-trail").ok or lost(net))
    assert not lost(net) and "tamsin recover" not in trouble(net)


@pytest.mark.parametrize("is_site_restored", [False, True])
def test_a_feeds_withdrawal_that_had_no_effect_is_not_listed_once_the_feed_has_sent_the_chart(
    federation: Callable[..., Federation], tmp_path: Path, is_site_restored: bool
) -> None:
    net = federation(2, "--lease", "2s")
    feed = bearer(net, "site-1", "feed", "load")
    net.start().load("site-1", ["bystander"])
    tamsin("systems", "declare", net.folder / "site-1", "national")
    eventually(lambda: net.call("site-1", "/v1/charts", json=chart(1, numbers=[NUMBER])).ok)
    net.persist("site-1", "/v1/links/withdraw", json={"links": [["patient", NUMBER]]}, headers=dict(feed))
    net.persist("site-1", "/v1/charts", json=chart(2, numbers=[NUMBER], sex="female"), headers=dict(feed))
    if is_site_restored:
        net.kill("site-1")
        for command in ("backup", "restore"):
            tamsin(command, net.folder / "site-1", tmp_path / "shelf")
    lose_data(net, "hub-1")
    net.start("hub-1", *["site-1"] * is_site_restored)
    assert confirm_all(net) == []


def test_a_site_that_cannot_read_its_restored_trail_does_not_serve_and_nobody_follows_a_link(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(3, "--lease", "2s").start()
    net.load("site-2", ["kept"])
    net.persist("site-1", "/v1/links", json=PAIR)
    back_up(net, tmp_path)
    net.persist("site-1", "/v1/links/withdraw", json=PAIR)
    keep_trails(net, without_logs(put_back(net, tmp_path)))
    database = net.folder / "site-1/data/office/audit-trail.sqlite"
    shutil.move(database, tmp_path / "database")
    database.mkdir()
    net.start().erase("site-2", ["unlinked"])
    refusal = net.call("site-2", "/v1/erasures", json={"patient_ids": ["patient"]})
    assert refusal.status_code == 503 and "site-1 was restored" in refusal.text
    assert "cannot check" in trouble(net) and not is_serving(net, "site-1")
    database.rmdir()
    shutil.move(tmp_path / "database", database)
    await_halt(net, "site-2")
    assert [line[3] for line in confirm_all(net)] == ["withdrawal_confirmed"]
    net.erase("site-2", ["patient"])
    assert not erasure_of(net, "other")


def test_no_hospital_serves_or_follows_a_link_while_a_restored_site_has_yet_to_check(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(3, "--lease", "2s").start()
    net.persist("site-1", "/v1/links", json=PAIR)
    back_up(net, tmp_path)
    net.persist("site-1", "/v1/links/withdraw", json=PAIR)
    keep_trails(net, without_logs(put_back(net, tmp_path)))
    # It greets the hub, and is paused before it gets a welcome.
    net.start("hub-1", "site-1")
    eventually(lambda: "wait to hear from" in trouble(net))
    net.processes["site-1"].send_signal(signal.SIGSTOP)
    net.start("site-2", "site-3").erase("site-2", ["unlinked"])
    refusal = net.call("site-2", "/v1/erasures", json={"patient_ids": ["patient"]})
    assert refusal.status_code == 503 and "site-1 was restored" in refusal.text
    net.processes["site-1"].send_signal(signal.SIGCONT)
    confirm_all(net)
    net.erase("site-2", ["patient"])
    assert not erasure_of(net, "other")


def test_a_removed_hospital_purges_whom_its_trail_proves_erased(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(3, "--lease", "2s", "--approvals", 1).start()
    net.load("site-1", ["patient", "kept"])
    tamsin("remove", net.folder / "site-2", "site-1", "--yes")
    eventually(lambda: "was removed" in trouble(net))
    back_up(net, tmp_path)
    net.erase("site-2", ["patient"], "complete")
    eventually(lambda: noted(net, "patients_erased"))
    trails = without_logs(put_back(net, tmp_path))
    keep_trails(net, {"site-1": trails["site-1"]})
    net.start()
    eventually(lambda: net.call("site-1", "/v1/status").json()["records"] == 8)


@pytest.mark.parametrize("loss", ["its disk", "one copy of its trail", "both copies for a while"])
def test_a_site_casts_no_doubt_on_a_ledger_that_has_lost_nothing(
    federation: Callable[..., Federation], tmp_path: Path, loss: str
) -> None:
    def await_mark() -> None:
        eventually(lambda: net.persist("site-1", "/v1/audit-trail/latest")["is_witnessed"])

    net = (federation(3) if loss == "its disk" else with_mirror(federation(3))).start()
    office = net.folder / "site-1/data/office"
    net.persist("site-1", "/v1/links", json=PAIR)
    await_mark()
    net.persist("site-1", "/v1/links/withdraw", json=PAIR)
    net.persist("site-2", "/v1/links?restore=true", json=PAIR)
    net.kill("site-1")
    trail = shutil.move(office, tmp_path / "trail")
    if loss == "its disk":
        shutil.rmtree(office.parent)
    elif loss == "both copies for a while":
        shutil.rmtree(net.folder / "mirror/office")
        net.start("site-1")
        await_mark()
        net.kill("site-1")
        shutil.move(trail, office / "restored-1")
    net.start("site-1")
    await_mark()
    net.erase("site-1", ["patient"])
    assert erasure_of(net, "other") and not lost(net)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        earlier = Federation(Path(scratch) / "net", 2, "--lease", "2s", "--shards", 1, "--slices", 1)
        (Path(scratch) / "backups").mkdir()
        write_past(earlier, Path(scratch) / "backups")
        pack(earlier.folder, ARCHIVE)
