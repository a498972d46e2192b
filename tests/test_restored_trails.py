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


@pytest.mark.parametrize("has_mirror", [False, True])
def test_a_backup_from_before_a_late_merge_hides_nothing_of_that_trail(
    federation: Callable[..., Federation], tmp_path: Path, has_mirror: bool
) -> None:
    net = (with_mirror(federation(1)) if has_mirror else federation(1)).start()
    net.load("site-1", ["patient", "other", "erased"])
    net.persist("site-1", "/v1/links", json=LINK)
    back_up(net, tmp_path / "first")
    net.persist("site-1", "/v1/links/withdraw", json=LINK)
    net.erase("site-1", ["erased"])
    eventually(lambda: noted(net, "patients_erased"))
    net.close()
    trail = shutil.move(net.folder / "site-1/data/office", tmp_path / "trail")
    shutil.rmtree(net.folder / "mirror", ignore_errors=True)
    for node in net.nodes:
        shutil.rmtree(net.folder / node / "data")
        shutil.copytree(tmp_path / "first" / node, net.folder / node / "data")
    await_mark(net.start())
    back_up(net, tmp_path / "second")
    net.kill("site-1")
    shutil.move(trail, net.folder / "site-1/data/office/restored-1")
    net.start("site-1").erase("site-1", ["taken-once-the-trail-is-shown"])
    net.close()
    shutil.rmtree(net.folder / "mirror", ignore_errors=True)
    restore(net, tmp_path / "second", keeps_trail_in_place=True)
    net.erase("site-1", ["patient"])
    assert erasure_of(net, "erased") and not erasure_of(net, "other")


def test_a_restored_site_acts_on_a_request_without_the_keepers_but_heeds_its_trail(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = with_mirror(federation(3)).start()
    net.load("site-1", ["patient", "other", "alias"])
    net.persist("site-1", "/v1/links", json=LINK)
    net.settle()
    for site in ("site-2", "site-3"):
        net.kill(site)
    assert net.call("site-1", "/v1/erasures", json={"patient_ids": ["nobody"]}).status_code == 503
    # Only the trail has this withdrawal, and cannot show that it was refused.
    too_late = {"links": [*LINK["links"], ["nobody", "somebody"]]}
    assert net.call("site-1", "/v1/links/withdraw", json=too_late).status_code == 409
    net.kill("site-1")
    data = net.folder / "site-1/data"
    shutil.copytree(shutil.move(data, tmp_path / "backup"), data)
    net.start("site-1")

    def is_purged() -> bool:
        assert net.call("site-1", "/v1/erasures", json={"patient_ids": ["patient"]}).status_code == 503
        return net.call("site-1", "/v1/status").json()["records"] < 24

    eventually(is_purged)
    net.start("site-2", "site-3")
    assert eventually(lambda: erasure_of(net, "patient").get("drafts")) and not erasure_of(net, "other")


def test_a_lost_request_is_no_trouble_once_another_hospital_has_restored_it(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(3, "--lease", "2s")
    token = tamsin("token", "create", net.folder / "site-1", "index", "--role", "index").strip()
    net.start().load("site-2", ["other"])
    net.erase("site-1", ["patient"])
    index = {"Authorization": f"Bearer {token}"}
    (draft,) = net.persist("site-1", "/v1/links", json=LINK, headers=index)["drafts"]
    back_up(net, tmp_path)
    net.persist("site-1", f"/v1/drafts/{draft}/approve", json={})
    eventually(lambda: "patients_erased" in net.call("site-2", "/v1/audit-trail/latest").text)
    restore_all_and_stall(net, tmp_path, "site-2")
    eventually(lambda: "requests_lost" in trouble(net))
    net.processes["site-2"].send_signal(signal.SIGCONT)
    eventually(lambda: erasure_of(net, "other") and "requests_lost" not in trouble(net))


def test_a_restored_erasure_keeps_its_hospital_its_asker_and_its_time(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    def shown() -> list[list[object]]:
        found = net.persist("site-2", "/v1/erasures/find", json={"patient_ids": ids})["erasures"]
        fields = ("state", "reference", "requested_by", "accepted_at", "due_at", "later_requests")
        return [[(erasure or {}).get(field) for field in fields] for erasure in found]

    net, ids = federation(2, "--lease", "2s").start(), ["patient", "other", "single"]
    net.load("site-1", [*ids, "kept"])
    net.persist("site-1", "/v1/links", json=LINK)
    back_up(net, tmp_path)
    for number, patient in enumerate(["patient", "single"]):
        request = {"patient_ids": [patient], "reference": f"DSR-{number}"}
        net.persist("site-2", "/v1/erasures?wait=complete", json=request)
    eventually(lambda: noted(net, "patients_erased"))
    before = shown()
    restore_all_and_stall(net, tmp_path, "site-2")
    net.processes["site-2"].send_signal(signal.SIGCONT)
    eventually(lambda: all(erasure[0] == "complete" for erasure in shown()))
    assert shown()[::2] == before[::2] and shown()[1][3] == before[1][3]
    for patient in ids:
        certificate = net.persist("site-2", f"/v1/erasures/{erasure_of(net, patient)['id']}/certificate")
        (tmp_path / "certificate.json").write_text(json.dumps(certificate))
        tamsin("verify", "--strict", "--trust", net.folder / "trust.json", tmp_path / "certificate.json")


def test_a_trail_that_is_awaited_holds_up_no_other_sites_lost_erasures(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(3, "--lease", "2s").start()
    net.load("site-1", ["patient", "single", "kept"])
    net.persist("site-1", "/v1/links", json=LINK)
    net.persist("site-2", "/v1/links", json={"links": [["anna", "anna-2"]]})
    back_up(net, tmp_path)
    for patient in ("patient", "single"):
        net.erase("site-1", [patient], "complete")
    eventually(lambda: len(noted(net, "patients_erased")) == 2)
    restore_all_and_stall(net, tmp_path, "site-2")
    net.erase("site-1", ["unlinked"])
    eventually(lambda: all(erasure_of(net, id) for id in ("patient", "other", "single")))


def test_a_second_withdrawal_is_named_and_the_restoration_that_it_overruled_erases_nobody(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(2, "--lease", "2s").start()
    for route in ("/v1/links", "/v1/links/withdraw"):
        net.persist("site-1", route, json=LINK)
    back_up(net, tmp_path)
    net.persist("site-2", "/v1/links?restore=true", json=LINK)
    net.persist("site-1", "/v1/links/withdraw", json=LINK)
    restore_all_and_stall(net, tmp_path, "site-2")
    net.processes["site-2"].send_signal(signal.SIGCONT)
    eventually(lambda: "withdrawals_lost" in trouble(net))
    net.erase("site-2", ["patient"])
    assert net.persist("site-2", "/v1/links?restore=true", json=LINK)["drafts"]
    assert not erasure_of(net, "other")
