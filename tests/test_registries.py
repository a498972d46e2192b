"""Following a registry that sends its whole list each time, from Python, a terminal, HTTP and the console."""

import json
import shutil
import subprocess
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import pytest
import requests
from browsing import press, region, shoot, sign_in, tile, token_of
from federation import PATIENCE_SECONDS, TAMSIN, Federation, eventually
from federation import tamsin as run
from playwright.sync_api import Page, expect
from test_restored_trails import await_halt, lost, recover

import tamsin

NAME = "opt-out"


def ids(start: int, end: int) -> list[str]:
    return [f"MRN-{number:07}" for number in range(start, end)]


def client(net: Federation, token: str | None = None) -> tamsin.Client:
    token = token or net.token("site-1")
    return tamsin.Client(net.url("site-1"), token=token, ca=net.folder / "ca.pem", patience=PATIENCE_SECONDS)


def holding(net: Federation) -> Federation:
    """Starts it with enough patients that each list here matches somebody."""
    net.start().load("site-1", ids(0, 70))
    return net


def counts(difference: tamsin.ListDifference) -> tuple[int, int, int]:
    return difference.listed, difference.joined, difference.left


def are_erased(net: Federation, patients: list[str]) -> list[bool]:
    found = net.persist("site-1", "/v1/erasures/find", json={"patient_ids": patients})["erasures"]
    return [erasure is not None for erasure in found]


def patients_in_trail(net: Federation) -> Counter[str]:
    """How many patients the events of each kind name in all."""
    reply = eventually(lambda: net.call("site-1", "/v1/audit-trail?from=2000-01-01T00:00:00Z"))
    patients: Counter[str] = Counter()
    for event in map(json.loads, reply.text.splitlines()):
        patients[event["action"]] += len(event["pseudonyms"])
    return patients


def test_only_the_difference_is_requested_and_those_who_left_wait_through_a_lost_disk(
    federation: Callable[..., Federation],
) -> None:
    net = federation(2).start()
    net.load("site-2", ids(0, 30) + ids(1_000, 1_010))
    site = client(net)
    registry = site.registry(NAME)
    assert counts(registry.send(ids(0, 1_000), first=True, dry_run=True)) == (1_000, 1_000, 0)
    assert (site.registries(), are_erased(net, ids(0, 1))) == ([], [False])
    registry.send(ids(0, 1_000) + ids(0, 5), first=True)
    before = patients_in_trail(net)

    assert counts(registry.send(ids(3, 1_002), dry_run=True)) == (999, 2, 3)
    registry.send(ids(3, 1_002), reference="week two")
    news = patients_in_trail(net) - before
    assert (news["registry_joined"], news["registry_left"]) == (2, 3)
    case = net.persist("site-1", "/v1/erasures/search", json={"text": "week two"})["erasures"]
    assert [erasure.outcome for erasure in site.wait(case)] == ["erased", "erased"]
    eventually(lambda: net.persist("site-2", "/v1/status")["patients"] == 8)

    net.lose_disk("site-1")
    net.start("site-1")
    assert counts(registry.send(ids(3, 1_002))) == (999, 0, 0)
    departures = {one.patient_id: one for one in registry.departures(ids(0, 1_000))}
    assert sorted(departures) == ids(0, 3)
    assert are_erased(net, ids(0, 3)) == [True] * 3
    assert site.status()["registry_departures"] == 3

    decided, returning, waiting = ids(0, 3)
    assert [registry.keep_erased([departures[decided]]) for _ in range(2)] == [1, 0]
    registry.send([returning, *ids(3, 1_002)])
    assert [one.id for one in registry.departures()] == [departures[waiting].id]
    assert patients_in_trail(net)["registry_erasure_kept"] == 1
    net.close()
    assert [path for path in net.folder.rglob("*") if path.is_file() and b"MRN-0" in path.read_bytes()] == []


def test_a_doubtful_list_is_refused_whole(federation: Callable[..., Federation]) -> None:
    net = holding(federation(1))
    site = client(net)
    registry = site.registry(NAME)
    registry.send(ids(0, 100), first=True)
    mistakes = {
        "no such registry": lambda: site.registry("opt-uot").send(ids(0, 101)),
        "must begin with a letter": lambda: site.registry("Opt out").send(ids(0, 101), first=True),
        "At line 103": lambda: registry.send([*ids(0, 101), "1.23E+11"]),
        "names no patient": lambda: registry.send([]),
        "most of the last one": lambda: registry.send(ids(60, 200)),
        "not hold a patient's id": lambda: registry.send(ids(0, 101), reference="for MRN-0000100"),
    }
    for reason, mistake in mistakes.items():
        with pytest.raises(tamsin.TamsinError, match=reason):
            mistake()
    misspelt = net.call("site-1", f"/v1/registries/{NAME}/list?dryrun=true", data="\n".join(ids(0, 101)))
    assert misspelt.status_code == 400
    assert are_erased(net, ids(100, 101)) == [False]
    assert [(one["listed"], one["departures"], one["state"]) for one in site.registries()] == [
        (100, 0, "taken")
    ]
    registry.send(ids(60, 200), replace=True)
    assert len(registry.departures()) == 60


def test_a_list_that_needs_a_second_person_waits_in_one_draft_and_returns_if_that_is_cancelled(
    federation: Callable[..., Federation],
) -> None:
    net = federation(1)
    with open(net.folder / "site-1/site.toml", "a") as settings:
        settings.write("\n[approval]\nabove = 5\n")
    holding(net)
    admin, registry = client(net), client(net, token_of(net, "feed")).registry(NAME)

    def drafts_after_sending() -> list[str]:
        with pytest.raises(tamsin.ApprovalRequired) as waiting:
            registry.send(ids(0, 20), first=True)
        return waiting.value.drafts

    (first,) = drafts_after_sending()
    assert drafts_after_sending() == [first]
    admin.cancel_draft(first)
    (second,) = drafts_after_sending()
    assert second != first
    assert not any(are_erased(net, ids(0, 20)))
    admin.approve_draft(second)
    assert all(are_erased(net, ids(0, 20)))
    assert counts(registry.send(ids(1, 20))) == (19, 0, 1)


def test_an_interrupted_list_is_trouble_until_it_is_sent_again_and_then_costs_only_the_rest(
    federation: Callable[..., Federation],
) -> None:
    net = federation(1)
    hub_settings = net.folder / "hub-1/hub.toml"
    generous = hub_settings.read_text()
    hub_settings.write_text(f"site_quota_mib = 1\n{generous}")
    site = client(holding(net))
    site.registry(NAME).send(ids(0, 100), first=True)

    def is_refused_for_its_quota() -> bool:
        reply = net.call("site-1", f"/v1/registries/{NAME}/list", data="\n".join(ids(1, 9_000)))
        assert reply.status_code == 503
        return "quota" in reply.text

    eventually(is_refused_for_its_quota)
    hub_settings.write_text(generous)
    for node in ("hub-1", "site-1"):
        net.kill(node)
    net.start()
    assert [(one["listed"], one["state"]) for one in site.registries()] == [(100, "interrupted")]
    eventually(lambda: "send it again" in (site.status()["trouble"] or ""))

    assert counts(site.registry(NAME).send(ids(1, 9_000), dry_run=True)) == (8_999, 8_900, 1)
    site.registry(NAME).send(ids(1, 9_000))
    assert all(are_erased(net, ids(0, 9_000)))
    eventually(lambda: site.status()["trouble"] is None)


def restored_with_a_mirror(federation: Callable[..., Federation], tmp_path: Path) -> Federation:
    """The stopped nodes are back at a list of ten. Since then six have joined, of whom two have left."""
    net = federation(1)
    settings = net.folder / "site-1/site.toml"
    settings.write_text(f'mirror = "{net.folder / "mirror"}"\n' + settings.read_text())
    net.start().load("site-1", ids(0, 1))
    client(net).registry(NAME).send(ids(0, 10), first=True)
    nodes = ["hub-1", "site-1"]
    for node in nodes:
        net.kill(node)
        shutil.copytree(net.folder / node / "data", tmp_path / "backups" / node)
    net.start()
    registry = client(net).registry(NAME)
    registry.send(ids(0, 16))
    registry.send(ids(0, 14))
    registry.keep_erased(registry.departures()[:1])

    for node in nodes:
        net.kill(node)
        shutil.rmtree(net.folder / node / "data")
        shutil.copytree(tmp_path / "backups" / node, net.folder / node / "data")
    return net


def test_the_mirror_gives_back_the_requests_of_those_who_are_listed_and_of_those_who_left(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = restored_with_a_mirror(federation, tmp_path)
    net.start()
    run("recover", net.folder)
    site = client(net)
    assert all(are_erased(net, ids(0, 16)))
    assert counts(site.registry(NAME).send(ids(0, 14), dry_run=True)) == (14, 0, 0)
    assert [(one["listed"], one["state"]) for one in site.registries()] == [(14, "taken")]


@pytest.mark.parametrize("decision", ["confirm", "dismiss"])
def test_requests_that_no_log_gives_back_wait_for_an_officer_or_for_the_next_list(
    federation: Callable[..., Federation], tmp_path: Path, decision: str
) -> None:
    net = restored_with_a_mirror(federation, tmp_path)
    shutil.rmtree(net.folder / "mirror/office/recovery-log")
    await_halt(net.start())
    assert recover(net).returncode == 3
    (line,) = lost(net)
    assert line["count"] == 6 and recover(net, f"--{decision}", line["id"]).returncode == 0
    site = client(net)
    assert are_erased(net, ids(0, 16)) == [True] * 10 + [decision == "confirm"] * 6
    if decision == "dismiss":
        # The first try finds the loss and gets 503, and the client sends the list again.
        site.registry(NAME).send(ids(0, 14))
        assert all(are_erased(net, ids(0, 14)))
        assert site.status()["trouble"] is None
        assert '"registry_requests_lost"' in net.call("site-1", "/v1/audit-trail/latest").text


def test_at_a_terminal(federation: Callable[..., Federation], tmp_path: Path) -> None:
    net = holding(federation(2))
    site, weeks = net.folder / "site-1", [tmp_path / "week-1.csv", tmp_path / "week-2.csv"]
    rows = "".join(f"{patient};Müller\r\n" for patient in ids(0, 50))
    weeks[0].write_bytes(f"patient_id;Surname\r\n{rows}".encode("utf-16"))
    weeks[1].write_text("\n".join(ids(2, 53)))
    for folder, advice in ((site, "--first"), (net.folder, "name one site's folder")):
        command = [TAMSIN, "registry", "send", folder, NAME, weeks[0]]
        assert advice in subprocess.run(command, capture_output=True, text=True, check=False).stderr
    run("registry", "send", site, NAME, weeks[0], "--first")
    assert "3 are new" in run("registry", "send", site, NAME, weeks[1], "--dry-run")
    assert json.loads(run("registry", "send", site, NAME, weeks[1], "--json"))["listed"] == 51
    assert "51 on the list, and 2 who have left" in run("registry", "list", site)
    status = subprocess.run([TAMSIN, "status", site], capture_output=True, text=True, check=False)
    assert (status.returncode, "left a registry's list" in status.stdout) == (4, True)

    lines = run("registry", "departures", site, NAME, "--earlier-list", weeks[0]).splitlines()
    assert sorted(line.split()[-1] for line in lines) == ids(0, 2)
    assert "1 still wait" in run("registry", "keep-erased", site, NAME, lines[0].split()[0])
    run("registry", "keep-erased", site, NAME, "--all")
    assert run("registry", "departures", site, NAME) == ""


def test_in_the_console(page: Page, federation: Callable[..., Federation]) -> None:
    net = holding(federation(1))

    def choose(label: str, patients: list[str]) -> None:
        file = {"name": "list.csv", "mimeType": "text/csv", "buffer": "\n".join(patients).encode()}
        page.get_by_label(label).set_input_files(file)

    sign_in(page, net, token_of(net, "ann"))
    press(page, "link", "Registries")
    expect(region(page, "Registries")).to_contain_text("follows no registry")
    net.erase("site-1", ["somebody-1"], wait="complete")
    page.get_by_label("Registry's name").fill(NAME)
    for patients, new in ((ids(0, 40), 40), (ids(2, 43), 3)):
        choose("Its whole list", patients)
        press(page, "button", "Review")
        expect(tile(page, "New")).to_have_text(str(new))
        assert are_erased(net, patients[-1:]) == [False]
        shoot(page, "registry-review")
        press(page, "button", f"Erase {new} patients")
        expect(region(page, "The list was taken")).to_be_visible()
        assert all(are_erased(net, patients))

    press(page, "button", "Show 2 patients")
    choose("An earlier list", ids(0, 40))
    press(page, "button", "Show their ids")
    expect(page.get_by_role("dialog")).to_contain_text(ids(1, 2)[0])
    shoot(page, "registry-departures")
    press(page, "button", "Keep all 2 erased")
    expect(page.get_by_role("dialog")).to_contain_text("Nobody waits for a decision")
    press(page, "button", "Close")
    press(page, "link", "Audit trail")
    expect(page.get_by_role("row", name="stay erased")).to_contain_text("ann")


def limited(federation: Callable[..., Federation], more: str = "") -> Federation:
    net = federation(1)
    with open(net.folder / "site-1/site.toml", "a") as settings:
        settings.write(f"\n[approval]\nabove = 3\n{more}")
    return holding(net)


def review_list(page: Page, patients: list[str]) -> None:
    page.get_by_label("Registry's name").fill(NAME)
    file = {"name": "list.csv", "mimeType": "text/csv", "buffer": "\n".join(patients).encode()}
    page.get_by_label("Its whole list").set_input_files(file)
    press(page, "button", "Review")
    expect(region(page, "How the list differs")).to_be_visible()


def test_a_patient_in_a_draft_is_not_called_erased_and_a_stale_review_erases_nobody(
    page: Page, federation: Callable[..., Federation]
) -> None:
    net = limited(federation)
    registry = client(net).registry(NAME)
    for patients in ids(0, 5), ids(1, 3):
        with pytest.raises(tamsin.ApprovalRequired) as waiting:
            registry.send(patients, first=True)
    command = [TAMSIN, "registry", "keep-erased", net.folder / "site-1", NAME, "--all"]
    assert subprocess.run(command, capture_output=True, check=False).returncode == 4
    assert [(one.not_erased, one.draft) for one in registry.departures()] == [(True, waiting.value.draft)] * 3

    sign_in(page, net, token_of(net, "ann"))
    press(page, "link", "Registries 3")
    press(page, "button", "Show 3 patients")
    expect(page.get_by_text("Not erased: waits in a draft")).to_have_count(3)
    press(page, "button", "Close")
    review_list(page, ids(1, 3))
    expect(tile(page, "New")).to_have_text("0")
    client(net).cancel_draft(waiting.value.draft)
    expect(region(page, "Registries")).to_contain_text("a draft was cancelled")
    press(page, "button", "Take the list")
    expect(region(page, "How the list differs")).to_contain_text("review it again")
    assert not any(are_erased(net, ids(0, 5)))


def test_a_link_that_the_review_did_not_show_erases_nobody(page: Page, federation: Callable[..., Federation]) -> None:
    net = holding(federation(1))
    sign_in(page, net, token_of(net, "ann"))
    press(page, "link", "Registries")
    review_list(page, ids(0, 1))
    client(net).link([ids(0, 2)])
    press(page, "button", "Erase 1 patient")
    expect(region(page, "How the list differs")).to_contain_text("review it again")
    assert not any(are_erased(net, ids(0, 2)))
    press(page, "button", "Review")
    expect(region(page, "Linked identifiers are erased too")).to_contain_text("1 identifier")
    press(page, "button", "Erase 1 patient")
    expect(region(page, "The list was taken")).to_be_visible()
    assert all(are_erased(net, ids(0, 2)))


def test_each_list_names_the_drafts_of_identifiers_that_are_linked_to_its_patients(
    federation: Callable[..., Federation],
) -> None:
    net = holding(federation(1))
    site = client(net)
    site.link([ids(0, 2)])
    reply = net.persist("site-1", "/v1/erasures", json={"patient_ids": ids(0, 1), "reviewed": []})
    for _ in range(2):
        with pytest.raises(tamsin.ApprovalRequired) as waiting:
            site.registry(NAME).send(ids(0, 1), first=True)
        assert waiting.value.drafts == reply["erasures"][0]["drafts"] == site.registries()[0]["drafts"]


def test_a_list_that_is_sent_again_says_what_the_first_try_did_and_keeps_no_listed_id(
    federation: Callable[..., Federation],
) -> None:
    registry = client(holding(federation(1))).registry(NAME)
    for patients in ids(0, 4), ids(2, 7), ids(2, 7):
        difference = registry.send(patients, first=True)
    with pytest.raises(tamsin.TamsinError, match="not hold a patient's id"):
        registry.send(ids(2, 7), reference="for MRN-0000003")
    assert (difference.joined, difference.last_change["joined"], difference.last_change["left"]) == (0, 3, 2)


@pytest.mark.parametrize("approved", ["older", "newer"])
@pytest.mark.parametrize("cancels_first", [True, False])
def test_a_patient_in_two_drafts_waits_as_a_departure_if_either_is_approved(
    federation: Callable[..., Federation], approved: str, cancels_first: bool
) -> None:
    net = limited(federation)
    admin, registry = client(net), client(net, token_of(net, "feed")).registry(NAME)
    for patients in ids(0, 5), ids(1, 5), ids(0, 9), ids(1, 9):
        with pytest.raises(tamsin.ApprovalRequired) as waiting:
            registry.send(patients, first=True)
    to_approve, to_cancel = sorted(waiting.value.drafts, reverse=approved == "newer")
    if cancels_first:
        admin.cancel_draft(to_cancel)
    admin.approve_draft(to_approve)
    admin.cancel_draft(to_cancel)
    assert [(one.patient_id, one.not_erased) for one in registry.departures(ids(0, 9))] == [(*ids(0, 1), False)]


def test_closing_a_draft_whose_patients_are_all_erased_ends_no_departure(federation: Callable[..., Federation]) -> None:
    net = limited(federation)
    admin, registry = client(net), client(net, token_of(net, "feed")).registry(NAME)
    for patients in ids(0, 5), ids(1, 5):
        with pytest.raises(tamsin.ApprovalRequired) as waiting:
            registry.send(patients, first=True)
    admin.erase(ids(0, 3))
    client(net, token_of(net, "ann")).erase(ids(3, 5))
    with pytest.raises(tamsin.TamsinError, match="erased"):
        admin.cancel_draft(waiting.value.draft)
    assert [(one["listed"], one["departures"], one["state"]) for one in admin.registries()] == [(4, 1, "taken")]


def test_a_review_holds_for_the_rest_of_its_interrupted_list_and_for_nobody_else(
    federation: Callable[..., Federation],
) -> None:
    net = federation(1)
    hub_settings = net.folder / "hub-1/hub.toml"
    generous = hub_settings.read_text()
    site, patients = client(net.start()), ids(0, 59_000)
    # The first part of the list then needs none of the quota, which the second exceeds.
    site.erase(patients[:50_000], wait="complete")
    site.link([[patients[-1], "linked"]])

    def restart(settings: str) -> None:
        hub_settings.write_text(settings)
        for node in ("hub-1", "site-1"):
            net.kill(node)
        net.start()

    def send(listed: list[str], query: str) -> requests.Response:
        return net.call("site-1", f"/v1/registries/{NAME}/list?first=true&{query}", data="\n".join(listed))

    restart(f"site_quota_mib = 1\n{generous}")
    shown = "review=" + eventually(lambda: send(patients, "dry_run=true")).json()["forecast"]["review"]
    assert send(patients, shown).status_code == 503
    restart(generous)
    assert [(one["listed"], one["state"]) for one in site.registries()] == [(50_000, "interrupted")]
    eventually(lambda: "may have erased some" in send([*patients, "MRN-9999999"], shown).text)
    assert eventually(lambda: send(patients, shown)).json()["last_change"]["joined"] == len(patients)
    assert are_erased(net, [patients[-1], "linked", "MRN-9999999"]) == [True, True, False]


def test_sorted_ids_in_two_groups_are_no_row_numbers_in_python(federation: Callable[..., Federation]) -> None:
    net, patients = federation(1).start(), [f"{number} 010180" for number in range(1_237, 7_237, 100)]
    net.load("site-1", patients[:1])
    client(net).registry(NAME).send(patients, first=True)
    assert all(are_erased(net, patients))
