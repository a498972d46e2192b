"""Every node goes back to the night before, and only a site's audit trail remembers what came later."""

import json
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from federation import Federation, eventually, tamsin


def back_up(net: Federation, backups: Path) -> None:
    for node in net.nodes:
        net.kill(node)
        shutil.copytree(net.folder / node / "data", backups / node)
    net.start()


def restore(
    net: Federation,
    backups: Path,
    *,
    merges_trail_late: bool = False,
    again: bool = False,
    keeps_trail_in_place: bool = False,
) -> None:
    office = net.folder / "site-1/data/office"
    net.close()
    trail = shutil.move(office, backups / "trail")
    for node in net.nodes:
        shutil.rmtree(net.folder / node / "data")
        shutil.copytree(backups / node, net.folder / node / "data")
    if merges_trail_late:
        net.start().erase("site-1", ["meanwhile"])
        eventually(lambda: net.persist("site-1", "/v1/audit-trail/latest")["is_witnessed"])
        net.settle()
        for node in net.nodes:
            net.kill(node)
    if again:
        shutil.rmtree(office.parent)
        shutil.copytree(backups / "site-1", office.parent)
    if keeps_trail_in_place:
        shutil.rmtree(office)
    shutil.move(trail, office if keeps_trail_in_place else office / "restored-1")
    net.start()


def noted(net: Federation, action: str) -> list[str]:
    events = net.persist("site-1", "/v1/audit-trail/latest")["events"]
    return [pseudonym for event in events if event["action"] == action for pseudonym in event["pseudonyms"]]


def erasure_of(net: Federation, patient: str) -> dict[str, Any]:
    return net.persist("site-1", "/v1/erasures/find", json={"patient_ids": [patient]})["erasures"][0] or {}


def trouble(net: Federation) -> str:
    return net.call("site-1", "/v1/status").json()["trouble"] or ""


@pytest.mark.parametrize("is_chart_lost", [False, True])
def test_a_restored_erasure_does_not_ask_for_a_mistyped_number_by_name(
    federation: Callable[..., Federation], tmp_path: Path, is_chart_lost: bool
) -> None:
    net, number = federation(1).start(), "national|4817263"
    tamsin("systems", "declare", net.folder / "site-1", "national")
    net.load("site-1", ["anna", "other"])
    if is_chart_lost:
        back_up(net, tmp_path)
    net.persist("site-1", "/v1/charts", json={"charts": [{"id": "anna", "numbers": [number]}]})
    if not is_chart_lost:
        back_up(net, tmp_path)
    net.erase("site-1", ["anna"], wait="complete")
    eventually(lambda: noted(net, "patients_erased") and noted(net, "linked_identifiers_erased"))
    restore(net, tmp_path)
    eventually(lambda: "erasures_restored" in net.call("site-1", "/v1/audit-trail/latest").text)
    eventually(lambda: erasure_of(net, number).get("state") == "complete")

    def load() -> int:
        table = f"patient_id,encounter_id,hour,HR,SepsisLabel\n{number},1,1,80,0\n"
        reply = net.call("site-1", "/v1/records", data=table, headers={"Content-Type": "text/csv"})
        return reply.status_code != 503 and reply.status_code

    assert eventually(load) == 422
    certificate = net.persist("site-1", f"/v1/erasures/{erasure_of(net, number)['id']}/certificate")
    (tmp_path / "certificate.json").write_text(json.dumps(certificate))
    tamsin("verify", "--trust", net.folder / "site-1/trust.json", tmp_path / "certificate.json")
    net.erase("site-1", [number], wait="complete")
    assert eventually(load) == 200


def test_lost_links_and_withdrawals_are_trouble_until_they_are_sent_again(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1).start()
    wrong, right = {"links": [["patient", "stranger"]]}, {"links": [["anna", "anna-2"]]}
    net.persist("site-1", "/v1/links", json=wrong)
    back_up(net, tmp_path)
    net.persist("site-1", "/v1/links/withdraw", json=wrong)
    net.persist("site-1", "/v1/links", json=right)
    restore(net, tmp_path)
    eventually(lambda: "withdrawals_lost" in trouble(net) and "links_lost" in trouble(net))
    for links in (right, wrong):
        net.persist("site-1", "/v1/links", json=links)
    assert "withdrawals_lost" in trouble(net) and "links_lost" not in trouble(net)
    net.persist("site-1", "/v1/links/withdraw", json=wrong)
    assert not trouble(net)


@pytest.mark.parametrize(
    ("asked_at", "merges_trail_late"), [("site-1", False), ("site-2", False), ("site-1", True)]
)
def test_a_link_whose_withdrawal_only_the_trail_remembers_leads_to_a_draft(
    federation: Callable[..., Federation], tmp_path: Path, asked_at: str, merges_trail_late: bool
) -> None:
    net = federation(2).start()
    net.load("site-2", ["patient", "alias", "stranger"])
    index = {"links": [["patient", "alias", "stranger"]]}
    net.persist("site-1", "/v1/links", json=index)
    back_up(net, tmp_path)
    wrong = [["stranger", "patient"], ["alias", "stranger"]]
    net.persist("site-1", "/v1/links/withdraw", json={"links": wrong})
    net.persist("site-1", "/v1/links", json=index)
    restore(net, tmp_path, merges_trail_late=merges_trail_late)
    if asked_at != "site-1":
        net.erase("site-1", ["nobody"])
    net.erase(asked_at, ["patient"], wait="fenced")
    assert erasure_of(net, "alias") and not erasure_of(net, "stranger")
    assert erasure_of(net, "patient")["drafts"]
    assert net.persist(asked_at, "/v1/links", json=index)["withdrawn"] == [1]
    assert not erasure_of(net, "stranger")


@pytest.mark.parametrize("corrects_birth", [False, True])
def test_a_lost_change_that_parted_two_charts_with_one_number_erases_no_twin(
    federation: Callable[..., Federation], tmp_path: Path, corrects_birth: bool
) -> None:
    net, number = federation(2).start(), "national|4817263"
    tamsin("systems", "declare", net.folder / "site-1", "national")

    def send_charts() -> None:
        for site, chart in [("site-1", "patient"), ("site-2", "twin")]:
            charts = [{"id": chart, "numbers": [number], "birth_date": "1950-03-04"}]
            net.persist(site, "/v1/charts", json={"charts": charts})

    send_charts()
    back_up(net, tmp_path)
    if corrects_birth:
        chart = {"id": "patient", "numbers": [number], "birth_date": "1988-07-22"}
        net.persist("site-1", "/v1/charts", json={"charts": [chart]})
    else:
        net.persist("site-1", "/v1/links/withdraw", json={"links": [["twin", number]]})
    restore(net, tmp_path)
    net.erase("site-1", ["patient"])
    send_charts()
    assert not erasure_of(net, "twin")


def test_a_merge_that_a_lost_correction_took_back_leads_to_a_draft(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1).start()
    net.load("site-1", ["patient", "alias", "stranger"])
    net.persist("site-1", "/v1/charts", json={"charts": [{"id": "patient", "merged": ["alias", "stranger"]}]})
    back_up(net, tmp_path)
    net.persist("site-1", "/v1/charts", json={"charts": [{"id": "patient", "merged": ["alias"]}]})
    restore(net, tmp_path)
    net.erase("site-1", ["patient"])
    assert erasure_of(net, "alias") and not erasure_of(net, "stranger")
    assert erasure_of(net, "patient")["drafts"]


def test_an_old_trail_casts_no_doubt_on_what_a_whole_recovery_has_brought_back(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(3, "--lease", "2s").start()
    net.load("site-1", ["patient", "alias"])
    net.settle()
    net.persist("site-1", "/v1/charts", json={"charts": [{"id": "patient"}]})
    for site, path in [("site-1", "/v1/links/withdraw"), ("site-2", "/v1/links?restore=true")]:
        net.persist(site, path, json={"links": [["anna", "anna-2"]]})
    back_up(net, tmp_path)
    net.persist("site-1", "/v1/charts", json={"charts": [{"id": "patient", "merged": ["alias"]}]})
    net.settle()
    for node in ("hub-1", "site-1"):
        net.kill(node)
        shutil.rmtree(net.folder / node / "data")
    shutil.copytree(tmp_path / "site-1", net.folder / "site-1/data")
    net.start("hub-1", "site-1")
    eventually(lambda: all("tamsin recover" in net.call(site, "/v1/status").text for site in net.sites))
    for site in net.sites:
        assert net.call(site, "/v1/recovery", json={}).status_code == 202
    net.erase("site-1", ["patient"])
    assert erasure_of(net, "alias") and "_lost" not in trouble(net)


def test_a_link_that_only_the_trail_remembers_is_a_draft_until_it_is_sent_again(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1).start()
    net.load("site-1", ["anna", "anna-2", "ben", "ben-2", "carl", "stranger"])
    back_up(net, tmp_path)
    index = [["anna", "anna-2"], ["ben", "ben-2"], ["carl", "stranger"]]
    net.persist("site-1", "/v1/links", json={"links": index})
    net.persist("site-1", "/v1/links/withdraw", json={"links": index[2:]})
    refused = [["carl", f"other-{number}"] for number in range(70)]
    assert net.call("site-1", "/v1/links", json={"links": refused}).status_code == 422
    restore(net, tmp_path)
    net.erase("site-1", ["anna"], wait="fenced")
    assert erasure_of(net, "anna")["drafts"] and not erasure_of(net, "anna-2")
    assert net.persist("site-1", "/v1/links", json={"links": index[1:]})["withdrawn"] == [2]
    net.erase("site-1", ["ben", "carl"], wait="complete")
    assert erasure_of(net, "ben-2")["state"] == "complete"
    assert not erasure_of(net, "carl").get("drafts") and not erasure_of(net, "stranger")
    assert erasure_of(net, "anna")["state"] == "fenced"
    net.persist("site-1", "/v1/links", json={"links": index[:1]})
    eventually(lambda: {erasure_of(net, id).get("state") for id in index[0]} == {"complete"})


def test_a_link_that_was_restored_after_its_lost_withdrawal_is_followed(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net, index = federation(1).start(), [["anna", "anna-2"], ["ben", "ben-2"]]
    net.persist("site-1", "/v1/links", json={"links": index})
    back_up(net, tmp_path)
    net.persist("site-1", "/v1/links/withdraw", json={"links": index})
    net.persist("site-1", "/v1/links?restore=true", json={"links": index[:1]})
    restore(net, tmp_path)
    eventually(lambda: "withdrawals_lost" in trouble(net))
    net.persist("site-1", "/v1/links?restore=true", json={"links": index[1:]})
    assert not trouble(net)
    net.erase("site-1", ["anna", "ben"])
    assert erasure_of(net, "anna-2") and erasure_of(net, "ben-2")


@pytest.mark.parametrize("restores_again", [False, True])
def test_a_trail_that_is_merged_after_the_first_start_still_restores_its_erasures(
    federation: Callable[..., Federation], tmp_path: Path, restores_again: bool
) -> None:
    net = federation(1).start()
    net.load("site-1", ["patient", "other"])
    back_up(net, tmp_path)
    erasures = net.erase("site-1", ["patient"])
    eventually(lambda: noted(net, "patients_erased"))
    restore(net, tmp_path, merges_trail_late=True, again=restores_again)
    assert eventually(lambda: noted(net, "erasures_restored")) == erasures


def test_a_lost_request_is_named_although_its_asker_once_got_no_confirmation(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1).start()
    net.erase("site-1", ["first"])
    net.kill("hub-1")
    assert net.call("site-1", "/v1/erasures", json={"patient_ids": ["refused"]}).status_code == 503
    net.start("hub-1").erase("site-1", ["refused"])
    back_up(net, tmp_path)
    erasures = net.erase("site-1", ["elsewhere"])
    restore(net, tmp_path)
    assert eventually(lambda: noted(net, "requests_lost")) == erasures


def test_a_holder_that_restores_an_erasure_does_not_say_that_its_trail_has_lost_the_request(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(2).start()
    net.load("site-1", ["patient", "other"])
    back_up(net, tmp_path)
    erasures = net.erase("site-2", ["patient"])
    eventually(lambda: noted(net, "patients_erased"))
    restore(net, tmp_path)
    assert eventually(lambda: noted(net, "erasures_restored")) == erasures
    (later,) = net.erase("site-2", ["other"])
    eventually(lambda: later in noted(net, "patients_erased"))
    assert noted(net, "request_recovered") == []
