"""Every node is restored, and only trails without a recovery log are left of the links and charts since.

To make an archive again, run this file with that release as its argument, and its program in `TAMSIN`.
"""

import shutil
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from archives import Unpacked, pack
from federation import Federation, eventually, tamsin
from test_lost_requests import add_trail, back_up, erasure_of, keep_trails, put_back
from test_restored_trails import await_halt, confirm_all, is_serving, lost, recover, without_logs

WITHOUT_CHARTS = ["9c4fe45", "6881317d"]
RELEASES = [*WITHOUT_CHARTS, "d5d8d780", "58204880", "this one"]
BORN = "1950-03-04"


def chart(id: str, day: int, number: int | None = None, **fields: object) -> dict[str, object]:
    numbers = {"numbers": [f"national|481726{number}"], "birth_date": BORN} if number else {}
    return {"id": id, "updated_at": f"2025-01-0{day}T00:00:00Z", **numbers, **fields}


FIRST_CHARTS = [
    chart("unmerged", 1, merged=["unmerged-other"]),
    chart("still-merged", 1, merged=["still-merged-other"]),
    chart("renumbered", 1, 1),
    chart("reborn", 1, 2),
    chart("repeated", 1, 3),
    chart("untouched", 1, 4),
]
OTHERS_CHARTS = [chart(f"{id}-other", 1, number) for number, id in enumerate(["renumbered", "reborn", "repeated", "untouched"], 1)]
LOST_CHARTS = [
    chart("unmerged", 2),
    chart("still-merged", 2, merged=["still-merged-other"]),
    chart("renumbered", 2, 5),
    chart("reborn", 2, 2, birth_date="1988-07-22"),
    chart("repeated", 1, 3),
]
WITHDRAWN = {"links": [["parted", "parted-other"], ["split", "split-other", "split-third"]]}
LOST_LINK = {"links": [["joined", "joined-other"]]}


def write_past(net: Federation, release: str) -> None:
    """Leaves each node with its backup, and each site's later trail and data in `later/`."""
    has_charts = release not in WITHOUT_CHARTS
    own = ["unmerged", "still-merged", "parted", "split", "linked", "joined"]
    net.start().load("site-1", [*own, *(f"{id}-other" for id in own), "split-third"])
    net.load("site-1", [str(each["id"]) for each in FIRST_CHARTS[2:]])
    net.load("site-2", [str(each["id"]) for each in OTHERS_CHARTS])
    net.persist("site-1", "/v1/links", json={"links": [*WITHDRAWN["links"], ["linked", "linked-other"]]})
    if has_charts:
        tamsin("systems", "declare", net.folder / "site-1", "national")
        net.persist("site-1", "/v1/charts", json={"charts": FIRST_CHARTS})
        net.persist("site-2", "/v1/charts", json={"charts": OTHERS_CHARTS})
        assert reaching(net, [str(each["id"]) for each in FIRST_CHARTS]) == {each["id"] for each in FIRST_CHARTS}
    for site in net.sites:
        eventually(lambda: net.persist(site, "/v1/audit-trail/latest")["is_witnessed"])
    with tempfile.TemporaryDirectory() as backups:
        back_up(net, Path(backups))
        if has_charts:
            for each in LOST_CHARTS:
                net.persist("site-1", "/v1/charts", json={"charts": [each]})
        net.persist("site-1", "/v1/links/withdraw", json=WITHDRAWN)
        net.persist("site-1", "/v1/links", json=LOST_LINK)
        for site, trail in without_logs(put_back(net, Path(backups))).items():
            shutil.copytree(trail, net.folder / "later" / site)


def reaching(net: Federation, ids: list[str]) -> set[str]:
    """Those whose erasure would take another identifier along."""
    previews = net.persist("site-1", "/v1/erasures/preview", json={"patient_ids": ids})["patients"]
    return {id for id, preview in zip(ids, previews, strict=True) if preview.get("linked")}


@pytest.fixture
def restored(federation: Callable[..., Federation], tmp_path: Path, release: str) -> Iterator[Federation]:
    if release == "this one":
        net = federation(2, "--lease", "2s")
        write_past(net, release)
    else:
        net = Unpacked(tmp_path / "earlier", f"{release}-unlogged-changes")
    yield net
    net.close()


def later_trails(net: Federation) -> dict[str, Path]:
    return {site: net.folder / "later" / site for site in net.sites}


def add_later_trails(net: Federation) -> None:
    for site, trail in later_trails(net).items():
        add_trail(net, site, trail)


def restart(net: Federation) -> None:
    for node in net.nodes:
        net.kill(node)
    net.start()


@pytest.mark.parametrize("trails", ["stay in place", "are added", "turn up later"])
@pytest.mark.parametrize("release", RELEASES)
def test_no_erasure_follows_what_a_lost_call_has_taken_back(restored: Federation, release: str, trails: str) -> None:
    net = restored
    if trails == "turn up later":
        net.start()
        eventually(lambda: net.persist("site-1", "/v1/audit-trail/latest")["is_witnessed"])
        net.close()
    if trails == "stay in place":
        keep_trails(net, later_trails(net))
    else:
        add_later_trails(net)
    await_halt(net.start())
    # The trails are merged by now, and have a log beside them.
    restart(net)
    listed = confirm_all(net)
    withdrawal = "withdrawal_confirmed" if release in ["58204880", "this one"] else "unlinked"
    assert sorted((line[1], line[3]) for line in listed) == [("site-1", "linked"), ("site-1", withdrawal)]
    assert all(net.persist(site, "/v1/status")["records_missing"] for site in net.sites)
    ids = ["parted", "split", "split-third", "linked", "joined"]
    expected = {"linked"}
    if release not in WITHOUT_CHARTS:
        ids += [str(each["id"]) for each in FIRST_CHARTS]
        # Only one release noted enough of a chart to show that it was a mere repeat.
        expected |= {"untouched", "repeated"} if release == "58204880" else {"untouched"}
        # An old file brings nothing back.
        net.persist("site-1", "/v1/charts", json={"charts": FIRST_CHARTS[:4]})
    assert reaching(net, ids) == expected

    net.persist("site-1", "/v1/links", json=LOST_LINK)
    expected |= {"joined"}
    if release not in WITHOUT_CHARTS:
        net.persist("site-1", "/v1/charts", json={"charts": LOST_CHARTS})
        expected |= {"still-merged"}
    restart(net)
    net.settle()
    assert reaching(net, ids) == expected and not lost(net)
    net.erase("site-1", ["unmerged", "parted"])
    assert not erasure_of(net, "unmerged-other") and not erasure_of(net, "parted-other")


@pytest.mark.parametrize("release", RELEASES)
def test_a_trail_that_shows_no_more_than_the_ledger_has_halts_nobody(restored: Federation, release: str) -> None:
    for site in restored.sites:
        office = restored.folder / site / "data/office"
        shutil.rmtree(office / "recovery-log", ignore_errors=True)
        shutil.move(office, restored.folder / "backup")
        office.mkdir()
        shutil.move(restored.folder / "backup", office / "restored-1")
    restored.start().settle()
    assert reaching(restored, ["parted", "linked"]) == {"parted", "linked"}
    # Every node is a copy, which only an upgrade excuses.
    assert restored.persist("site-1", "/v1/status")["records_missing"] == (release == "this one")


def lose(net: Federation, backups: Path, call: Callable[[], object]) -> dict[str, Any]:
    """Returns the only line that the officer is shown, once the ledger has lost `call`."""
    back_up(net, backups)
    call()
    for site, trail in without_logs(put_back(net, backups)).items():
        add_trail(net, site, trail)
    await_halt(net.start())
    assert recover(net).returncode == 3 and not is_serving(net, "site-1")
    (line,) = lost(net)
    return line


def test_an_undone_merge_waits_in_a_draft_even_if_the_halt_is_backed_up_and_restored(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1, "--lease", "2s").start()
    net.load("site-1", ["anna", "stranger", "kept"])
    net.persist("site-1", "/v1/charts", json={"charts": [chart("anna", 1, merged=["stranger"])]})
    lose(net, tmp_path, lambda: net.persist("site-1", "/v1/charts", json={"charts": [chart("anna", 2)]}))
    (tmp_path / "again").mkdir()
    tamsin("backup", net.folder / "site-1", tmp_path / "again")
    net.kill("site-1")
    shutil.rmtree(net.folder / "site-1/data")
    tamsin("restore", net.folder / "site-1", tmp_path / "again")
    await_halt(net.start("site-1"))
    assert recover(net).returncode == 3
    done = recover(net, "--confirm", lost(net)[0]["id"])
    assert done.returncode == 0 and "site-1 must now send every link, chart and withdrawal since" in done.stderr
    net.erase("site-1", ["anna"])
    assert not erasure_of(net, "stranger") and len(net.persist("site-1", "/v1/drafts")["drafts"]) == 1


def test_a_dismissed_line_changes_no_chart(federation: Callable[..., Federation], tmp_path: Path) -> None:
    def send() -> None:
        net.persist("site-1", "/v1/charts", json={"charts": [chart("anna", 1, merged=["alias"])]})

    net = federation(1, "--lease", "2s").start()
    net.load("site-1", ["anna", "alias"])
    send()
    line = lose(net, tmp_path, send)
    assert recover(net, "--dismiss", line["id"]).returncode == 0
    assert reaching(net, ["anna"]) == {"anna"}


def test_a_lost_declaration_raises_the_alarm(federation: Callable[..., Federation], tmp_path: Path) -> None:
    net = federation(1, "--lease", "2s").start()
    line = lose(net, tmp_path, lambda: tamsin("systems", "declare", net.folder / "site-1", "national"))
    assert line["action"] == "system_declared" and "declaration" in line["send_again"]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        earlier = Federation(Path(scratch) / "net", 2, "--lease", "2s", "--shards", 1, "--slices", 1)
        write_past(earlier, sys.argv[1])
        pack(earlier.folder, f"{sys.argv[1]}-unlogged-changes")
