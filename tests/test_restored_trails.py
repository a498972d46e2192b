"""A restored trail is heeded for just those calls that the ledger has lost, whatever comes between."""

import json
import shutil
import signal
from collections.abc import Callable
from pathlib import Path

import pytest
from federation import Federation, eventually, tamsin
from test_lost_requests import back_up, erasure_of, noted, restore, trouble

LINK = {"links": [["patient", "other"]]}
MERGED = {"id": "patient", "merged": ["other"]}


def with_mirror(net: Federation) -> Federation:
    settings = net.folder / "site-1/site.toml"
    settings.write_text(f'mirror = "{net.folder / "mirror"}"\n' + settings.read_text())
    return net


def send_chart(net: Federation, chart: dict[str, object], day: int) -> None:
    net.persist("site-1", "/v1/charts", json={"charts": [{**chart, "updated_at": f"2025-01-0{day}T00:00:00Z"}]})


def await_mark(net: Federation) -> None:
    eventually(lambda: net.persist("site-1", "/v1/audit-trail/latest")["is_witnessed"])


@pytest.mark.parametrize("loss", ["its disk", "one copy of its trail", "both copies for a while"])
def test_a_site_casts_no_doubt_on_a_ledger_that_has_lost_nothing(
    federation: Callable[..., Federation], tmp_path: Path, loss: str
) -> None:
    net = (federation(3) if loss == "its disk" else with_mirror(federation(3))).start()
    office = net.folder / "site-1/data/office"
    net.persist("site-1", "/v1/links", json=LINK)
    await_mark(net)
    net.persist("site-1", "/v1/links/withdraw", json=LINK)
    net.persist("site-2", "/v1/links?restore=true", json=LINK)
    net.kill("site-1")
    trail = shutil.move(office, tmp_path / "trail")
    if loss == "its disk":
        shutil.rmtree(office.parent)
    elif loss == "both copies for a while":
        shutil.rmtree(net.folder / "mirror/office")
        await_mark(net.start("site-1"))
        net.kill("site-1")
        shutil.move(trail, office / "restored-1")
    await_mark(net.start("site-1"))
    net.erase("site-1", ["patient"])
    assert erasure_of(net, "other") and "_lost" not in trouble(net)


def test_a_restart_before_the_comparison_drops_nothing(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1).start()
    net.load("site-1", ["patient", "other", "erased"])
    net.persist("site-1", "/v1/links", json=LINK)
    back_up(net, tmp_path)
    net.persist("site-1", "/v1/links/withdraw", json=LINK)
    net.erase("site-1", ["erased"])
    eventually(lambda: noted(net, "patients_erased"))
    net.close()
    trail = shutil.move(net.folder / "site-1/data/office", tmp_path / "trail")
    for node in net.nodes:
        shutil.rmtree(net.folder / node / "data")
        shutil.copytree(tmp_path / node, net.folder / node / "data")
    await_mark(net.start())
    net.settle()
    net.close()
    shutil.move(trail, net.folder / "site-1/data/office/restored-1")
    net.start("site-1").kill("site-1")
    net.start().erase("site-1", ["patient"])
    assert erasure_of(net, "erased") and not erasure_of(net, "other")


def test_a_chart_that_repeats_its_number_does_not_stop_the_comparison(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1).start()
    tamsin("systems", "declare", net.folder / "site-1", "national")
    back_up(net, tmp_path)
    send_chart(net, {"id": "frequent", "numbers": ["national|4817263"] * 64}, 1)
    net.persist("site-1", "/v1/links", json=LINK)
    restore(net, tmp_path)
    net.erase("site-1", ["patient"])
    assert erasure_of(net, "patient")["drafts"]


@pytest.mark.parametrize("is_corrected", [False, True])
def test_an_outdated_chart_in_the_trail_changes_nothing(
    federation: Callable[..., Federation], tmp_path: Path, is_corrected: bool
) -> None:
    net = federation(1).start()
    net.load("site-1", ["patient", "other"])
    send_chart(net, MERGED, 2)
    back_up(net, tmp_path)
    if is_corrected:
        send_chart(net, {"id": "patient"}, 3)
        send_chart(net, MERGED, 2)
    else:
        send_chart(net, {"id": "patient"}, 1)
    restore(net, tmp_path)
    net.erase("site-1", ["patient"])
    assert bool(erasure_of(net, "other")) != is_corrected


@pytest.mark.parametrize(("route", "body"), [("/v1/links", LINK), ("/v1/charts", {"charts": [MERGED]})])
def test_a_repeat_approves_no_draft_whose_cancellation_only_the_trail_remembers(
    federation: Callable[..., Federation], tmp_path: Path, route: str, body: dict[str, object]
) -> None:
    net = federation(1)
    token = tamsin("token", "create", net.folder / "site-1", "index", "--role", "index").strip()
    net.start().load("site-1", ["patient", "other"])
    net.erase("site-1", ["patient"])
    (draft,) = net.persist("site-1", route, json=body, headers={"Authorization": f"Bearer {token}"})["drafts"]
    back_up(net, tmp_path)
    net.persist("site-1", "/v1/drafts/cancel", json={"drafts": [{"id": draft}]})
    restore(net, tmp_path)
    net.persist("site-1", route, json=body)
    assert not erasure_of(net, "other")
    eventually(lambda: "withdrawals_lost" in trouble(net))
    (waiting,) = net.persist("site-1", "/v1/drafts")["drafts"]
    net.persist("site-1", "/v1/drafts/cancel", json={"drafts": [{"id": waiting["id"]}]})
    assert "_lost" not in trouble(net) and not erasure_of(net, "other")


def test_a_lost_restoration_leads_to_a_draft_until_it_is_sent_again(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net, index = federation(1).start(), [["anna", "anna-2"], ["ben", "ben-2"], ["carl", "stranger"]]
    for route in ("/v1/links", "/v1/links/withdraw"):
        net.persist("site-1", route, json={"links": index})
    back_up(net, tmp_path)
    net.persist("site-1", "/v1/links?restore=true", json={"links": index})
    net.persist("site-1", "/v1/links/withdraw", json={"links": index[2:]})
    restore(net, tmp_path)
    net.erase("site-1", ["anna"])
    assert net.persist("site-1", "/v1/links", json={"links": index})["withdrawn"] == [1, 2, 3]
    assert erasure_of(net, "anna").get("drafts") and not erasure_of(net, "anna-2")
    net.persist("site-1", "/v1/links?restore=true", json={"links": index[1:2]})
    net.erase("site-1", ["ben", "carl"])
    assert erasure_of(net, "ben-2")
    assert not erasure_of(net, "carl").get("drafts") and not erasure_of(net, "stranger")


def restore_all_and_stall(net: Federation, backups: Path, site: str) -> None:
    """Restores every node and keeps the trails. `site` greets the hub, and is paused before it gets a welcome."""
    net.close()
    for node in net.nodes:
        data = net.folder / node / "data"
        present = Path(shutil.move(data, backups / f"{node}-present"))
        shutil.copytree(backups / node, data)
        if node in net.sites:
            shutil.move(present / "office", data / "office/restored-1")
    net.start("hub-1", site)
    eventually(lambda: "wait to hear from" in net.call(site, "/v1/status").text)
    net.processes[site].send_signal(signal.SIGSTOP)
    net.start(*(other for other in net.sites if other != site))


def test_no_hospital_follows_a_link_before_every_restored_trail_is_shown(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(3, "--lease", "2s").start()
    net.persist("site-1", "/v1/links", json=LINK)
    back_up(net, tmp_path)
    net.persist("site-1", "/v1/links/withdraw", json=LINK)
    restore_all_and_stall(net, tmp_path, "site-1")
    net.erase("site-2", ["unlinked"])
    refusal = net.call("site-2", "/v1/erasures", json={"patient_ids": ["patient"]})
    assert refusal.status_code == 503 and "site-1 was restored" in refusal.text
    net.processes["site-1"].send_signal(signal.SIGCONT)
    net.erase("site-2", ["patient"])
    assert erasure_of(net, "patient")["drafts"] and not erasure_of(net, "other")


def test_a_holder_claims_the_id_whose_erasure_another_trail_has_restored_first(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(3, "--lease", "2s").start()
    net.settle()
    back_up(net, tmp_path)
    net.load("site-1", ["patient"])
    net.load("site-2", ["other"])
    net.persist("site-3", "/v1/links", json=LINK)
    net.erase("site-1", ["patient"], "complete")
    eventually(lambda: noted(net, "linked_identifiers_erased"))
    eventually(lambda: "patients_erased" in net.call("site-2", "/v1/audit-trail/latest").text)
    restore_all_and_stall(net, tmp_path, "site-2")
    eventually(lambda: erasure_of(net, "other"))
    net.processes["site-2"].send_signal(signal.SIGCONT)
    eventually(lambda: net.persist("site-2", "/v1/audit-trail/latest")["is_witnessed"])
    net.load("site-2", ["other", "next"])
    assert net.persist("site-2", "/v1/status")["records"] == 8


def test_a_restored_erasure_waits_for_the_holder_of_a_chart_whose_link_is_lost(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(3, "--lease", "2s").start()
    net.load("site-1", ["patient"])
    net.load("site-2", ["other"])
    back_up(net, tmp_path)
    net.persist("site-1", "/v1/links", json=LINK)
    net.erase("site-1", ["patient"], "complete")
    eventually(lambda: noted(net, "linked_identifiers_erased") and noted(net, "patients_erased"))
    restore_all_and_stall(net, tmp_path, "site-2")
    erasure = eventually(lambda: erasure_of(net, "patient"))
    assert erasure["identifiers"] == 2 and "site-2" in erasure["waiting_for"]
    net.processes["site-2"].send_signal(signal.SIGCONT)
    eventually(lambda: erasure_of(net, "patient")["state"] == "complete")
    certificate = net.persist("site-1", f"/v1/erasures/{erasure['id']}/certificate")
    (tmp_path / "certificate.json").write_text(json.dumps(certificate))
    tamsin("verify", "--strict", "--trust", net.folder / "trust.json", tmp_path / "certificate.json")


def test_write_offs_elsewhere_do_not_silence_a_trail(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(3, "--lease", "2s").start()
    net.persist("site-1", "/v1/links", json=LINK)
    back_up(net, tmp_path)
    net.persist("site-1", "/v1/links/withdraw", json=LINK)
    for node in net.nodes:
        net.kill(node)
    for node in net.nodes:
        shutil.move(net.folder / node / "data", tmp_path / f"{node}-present")
        shutil.copytree(tmp_path / node, net.folder / node / "data")
    # A trail that cannot be opened is not compared before the write-offs.
    office = net.folder / "site-1/data/office"
    shutil.rmtree(office.parent)
    office.parent.mkdir()
    office.touch()
    shutil.rmtree(net.folder / "hub-1/data")
    net.start()
    eventually(lambda: all("tamsin recover" in net.call(site, "/v1/status").text for site in net.sites[1:]))
    for site in net.sites[1:]:
        assert net.call(site, "/v1/recovery", json={}).ok
    net.erase("site-2", ["taken-once-the-ledger-is-recovered"])
    for site in net.sites[1:]:
        net.persist(site, "/v1/records/write-off", json={"all": True})
    net.kill("site-1")
    office.unlink()
    office.mkdir()
    shutil.move(tmp_path / "site-1-present/office", office / "restored-1")
    net.start("site-1")
    net.erase("site-1", ["patient"])
    assert not erasure_of(net, "other")


def test_sending_lost_charts_again_follows_no_merge_that_a_later_one_undid(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    def send_both() -> None:
        send_chart(net, MERGED, 1)
        send_chart(net, {"id": "patient"}, 2)

    net = federation(1).start()
    net.load("site-1", ["patient", "other"])
    back_up(net, tmp_path)
    send_both()
    net.erase("site-1", ["patient"])
    eventually(lambda: noted(net, "patients_erased"))
    restore(net, tmp_path)
    eventually(lambda: noted(net, "erasures_restored"))
    send_both()
    assert not erasure_of(net, "other") and net.persist("site-1", "/v1/drafts")["drafts"]
