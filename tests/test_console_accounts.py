"""The console gives a true account of lists, drafts and batches, to their senders, their approvers and auditors."""

import datetime
from collections.abc import Callable

import pytest
from browsing import (
    downloaded,
    fact,
    press,
    region,
    review,
    rows_of,
    search,
    shoot,
    sign_in,
    sign_out,
    token_of,
)
from federation import Federation, eventually
from federation import tamsin as run
from playwright.sync_api import Page, expect
from test_misleading_lists import NAME, PATIENTS, client, load, review_registry, trouble

Make = Callable[..., Federation]
SPOILT = [id.lstrip("0") for id in PATIENTS]


@pytest.fixture
def net(federation: Make) -> Federation:
    net = federation(2, "--lease", "1s")
    with open(net.folder / "site-1/site.toml", "a") as settings:
        settings.write("\n[approval]\nabove = 100\n")
    load(net.start(), "site-2", PATIENTS)
    return net


@pytest.fixture
def ann(net: Federation, page: Page) -> Page:
    sign_in(page, net, token_of(net, "ann"))
    return page


def wait_in_batches(net: Federation, stays: int) -> list[str]:
    """Sets a limit that so many stays are past, two to a patient, and returns the drafts of their batches."""
    rows = "".join(f"old-{number // 2},V-{number},1,80,0,2001-03-01\n" for number in range(stays))
    table = "patient_id,encounter_id,hour,HR,SepsisLabel,admission_date\n" + rows
    net.persist("site-1", "/v1/records", data=table, headers={"Content-Type": "text/csv"})
    site = client(net)
    site.set_retention(site.preview_retention(10))
    eventually(lambda: sum(batch["named"] for batch in site.retention().get("waiting", [])) == stays)
    return [batch["id"] for batch in site.retention()["waiting"]]


def test_one_old_match_does_not_hide_the_misspelt_ids_of_a_registrys_list(net: Federation, ann: Page) -> None:
    client(net).registry(NAME).send(PATIENTS[:2], first=True)
    review_registry(ann, PATIENTS[:2] + SPOILT[2:62])
    expect(region(ann, "Part of this list matches nobody")).to_contain_text("lost their leading zeros")
    shoot(ann, "registry-partly-unmatched")
    press(ann, "button", "Erase 60 ids that nobody holds")
    expect(ann.get_by_text("the list was not taken")).to_be_visible()

    review_registry(ann, PATIENTS[:62])
    expect(region(ann, "This may be the wrong file")).to_have_count(0)
    press(ann, "button", "Erase 60 patients")
    expect(region(ann, "The list was taken")).to_contain_text("60 of the 60")


def test_the_approver_sees_the_warning_that_the_sender_passed_over(net: Federation, ann: Page) -> None:
    review_registry(ann, SPOILT[:300])
    ann.get_by_label("I have checked the ids").check()
    press(ann, "button", "Send 300 patients for approval")
    expect(region(ann, "Some patients are not being erased yet")).to_be_visible()
    sign_out(ann)
    sign_in(ann, net, token_of(net, "bob"))
    press(ann, "link", "Drafts")
    press(ann, "button", "Approve…")
    expect(region(ann, "This list matches nobody")).to_contain_text("lost their leading zeros")


def test_a_mistaken_registrys_trouble_ends_with_its_draft(net: Federation, ann: Page) -> None:
    path = f"/v1/registries/{NAME}/list?first=true"
    net.persist("site-1", path, data="\n".join(SPOILT[:300]), headers={"Content-Type": "text/csv"})
    press(ann, "link", "Registries")
    expect(region(ann, "Registries")).to_contain_text("Trouble")
    press(ann, "link", "Drafts")
    press(ann, "button", "Cancel draft…")
    press(ann, "button", "Cancel the draft")
    expect(ann.get_by_text("The draft is cancelled")).to_be_visible()
    press(ann, "link", "Registries")
    expect(region(ann, "Registries")).to_contain_text("a draft was cancelled")
    expect(region(ann, "Registries")).not_to_contain_text("Trouble")
    assert not trouble(net)


def test_a_departure_whose_erasure_is_complete_reads_as_erased(net: Federation, ann: Page) -> None:
    registry = client(net).registry(NAME)
    registry.send(PATIENTS[:2], first=True)
    net.erase("site-1", PATIENTS[:2], wait="complete")
    net.kill("site-2")
    registry.send(PATIENTS[:3])
    registry.send(PATIENTS[:1])
    press(ann, "link", "Registries")
    press(ann, "button", "Show 2 patients")
    for standing in "Erased", "Erasure requested":
        expect(ann.get_by_role("cell", name=standing, exact=True)).to_have_count(1)


def test_a_draft_that_another_hospital_approves_has_the_case_where_it_began(net: Federation, ann: Page) -> None:
    net.persist("site-1", "/v1/erasures?wait=complete", json={"patient_ids": PATIENTS[:1], "reference": "DSR-7"})
    (draft,) = net.persist("site-2", "/v1/links", json={"links": [PATIENTS[:2]]})["drafts"]
    (later,) = net.persist("site-2", f"/v1/drafts/{draft}/approve?wait=complete", json={})["erasures"]
    search(ann, PATIENTS[1])
    expect(ann.get_by_role("row", name="The patient's id")).to_contain_text("DSR-7")
    search(ann, "DSR-7")
    expect(ann.get_by_role("row", name="The case reference")).to_have_count(2)
    lines = {line["id"]: line for line in rows_of(downloaded(ann, "Export")) if line["kind"] == "request"}
    assert (lines[later["id"]]["reference"], lines[later["id"]]["asked_at_site"]) == ("DSR-7", "site-2")
    assert net.persist("site-2", f"/v1/erasures/{later['id']}")["reference"] is None


def test_each_identifier_of_an_approved_draft_has_a_line(net: Federation, ann: Page) -> None:
    net.persist("site-1", "/v1/erasures?wait=complete", json={"patient_ids": PATIENTS[:1], "reference": "DSR-7"})
    for link in PATIENTS[1:4], PATIENTS[:2]:
        net.persist("site-1", "/v1/links", json={"links": [link]})
    ids = {patient["id"] for patient in net.persist("site-1", "/v1/erasures/preview", json={"patient_ids": PATIENTS[1:4]})["patients"]}
    press(ann, "link", "Drafts")
    press(ann, "button", "Approve…")
    press(ann, "button", "Approve and erase 3 identifiers")
    assert {row["erasure_id"] for row in rows_of(downloaded(ann, "Download receipts"))} == ids
    press(ann, "link", "Requests")
    search(ann, "DSR-7")
    expect(ann.get_by_role("row", name="The case reference")).to_have_count(4)
    lines = [line for line in rows_of(downloaded(ann, "Export")) if line["id"] in ids]
    assert sorted((line["id"], line["reference"]) for line in lines) == sorted((id, "DSR-7") for id in ids)


def test_a_review_says_that_a_chart_without_a_date_of_birth_will_wait_in_a_draft(federation: Make, page: Page) -> None:
    net = federation(2, "--ids", "local").start()
    run("systems", "declare", net.folder / "site-1", "national")
    for site, patient, traits in ("site-1", "A-1000234", {"birth_date": "1950-03-04"}), ("site-2", "C-7700123", {}):
        load(net, site, [patient])
        net.persist(site, "/v1/charts", json={"charts": [{"id": patient, "numbers": ["national|9434765919"], **traits}]})
    sign_in(page, net, token_of(net, "ann"))
    review(page, ["A-1000234"])
    expect(region(page, "Some charts will wait in a draft").get_by_role("row", name="A-1000234")).to_contain_text("1 chart")
    shoot(page, "review-would-wait")
    press(page, "button", "Erase 1 patient")
    expect(page.get_by_text("Out of use, but a linked id waits in a draft")).to_be_visible()


def test_a_patient_who_was_erased_directly_waits_in_no_list_or_batch(net: Federation, ann: Page) -> None:
    wait_in_batches(net, 120)
    assert net.call("site-1", "/v1/erasures", json={"patient_ids": PATIENTS[:200]}).status_code == 409
    for patient, warning in (PATIENTS[0], "This patient waits"), ("old-0", "A single stay of this patient waits"):
        search(ann, patient)
        expect(region(ann, f"{warning} in a draft")).to_be_visible()
        net.erase("site-2", [patient], wait="complete")
        search(ann, patient)
        expect(ann.get_by_role("row", name="The patient's id")).to_contain_text("Erased")
        expect(region(ann, f"{warning} in a draft")).to_have_count(0)
    press(ann, "link", "The limit on the age of stays")
    expect(region(ann, "Waiting for a second person")).to_contain_text("Still held: 118 stays")


def test_cancelling_one_batch_withdraws_the_other(net: Federation, ann: Page) -> None:
    drafts = wait_in_batches(net, 2_100)
    assert len(drafts) == 2
    press(ann, "link", "Drafts")
    press(ann, "button", "Cancel draft…")
    press(ann, "button", "Cancel the draft and suspend the limit")
    expect(ann.get_by_text("The limit is suspended")).to_be_visible()
    assert net.persist("site-1", "/v1/drafts")["drafts"] == []
    assert "suspended" in net.call("site-1", f"/v1/drafts/{drafts[1]}/approve", json={}).json()["detail"]


@pytest.mark.parametrize("total", [60, 300])
def test_a_reloaded_page_goes_on_following_its_list(net: Federation, ann: Page, total: int) -> None:
    net.kill("site-2")
    review(ann, PATIENTS[:total], "DSR-9")
    press(ann, "button", f"{total} patients")
    if total > 100:
        expect(ann.get_by_text("Waiting for a second person")).to_be_visible()
        ann.reload()
        expect(fact(ann, "Patients")).to_have_text("300")
        client(net).approve_draft(client(net).drafts()[0]["id"])
    expect(ann.get_by_role("heading", name=f"0 of {total} erased")).to_be_visible()
    ann.reload()
    expect(ann.get_by_role("heading", name=f"0 of {total} erased")).to_be_visible()
    net.start("site-2")
    expect(ann.get_by_role("heading", name=f"{total} of {total} erased")).to_be_visible()
    expect(ann.get_by_role("row", name="DSR-9")).to_have_count(25)
    shoot(ann, "list-after-reload")


def test_an_auditor_reads_the_limit_on_age_and_takes_its_certificates(net: Federation, page: Page) -> None:
    (draft,) = wait_in_batches(net, 102)
    bob = client(net, token_of(net, "bob"))
    bob.wait(bob.approve_draft(draft))
    sign_in(page, net, token_of(net, "carl", "audit"))
    press(page, "link", "The limit on the age of stays")
    expect(page.get_by_text("keeps each stay for 10 years")).to_be_visible()
    assert downloaded(page, "Download").read_bytes().count(b"tamsin certificate") == 102
    expect(page.get_by_role("main").get_by_role("button")).to_have_count(1)


def test_a_search_finds_an_erased_stay_by_its_encounters_id(net: Federation, ann: Page) -> None:
    wait_in_batches(net, 102)
    client(net).erase_stays([("old-3", "V-7")], wait="complete")
    search(ann, "V-7")
    expect(ann.get_by_role("row", name="The encounter's id")).to_contain_text("One stay: erased")
    search(ann, "V-8")
    expect(ann.get_by_text("No erasure has been requested under that id")).to_be_visible()


def test_an_addendum_and_a_draft_show_until_they_are_done_and_as_overdue_after_72_hours(net: Federation, ann: Page) -> None:
    (erasure,) = net.erase("site-1", PATIENTS[:1], wait="complete")
    (draft,) = net.persist("site-1", "/v1/links", json={"links": [PATIENTS[:2]]})["drafts"]
    now = datetime.datetime.now(datetime.UTC)
    later = now + datetime.timedelta(hours=73)
    press(ann, "link", "Drafts")
    expect(fact(ann, "Decide by")).not_to_contain_text("Overdue")
    ann.clock.set_fixed_time(later)
    expect(fact(ann, "Decide by")).to_contain_text("Overdue")
    ann.clock.set_fixed_time(now)

    net.kill("site-2")
    net.persist("site-1", f"/v1/drafts/{draft}/approve", json={})
    press(ann, "link", "Requests")
    expect(ann.get_by_text("Addenda: 1 open, 0 overdue")).to_be_visible()
    press(ann, "button", f"Request {erasure}")
    addendum = region(ann, "Addendum: records turned up at site-2")
    expect(addendum).to_contain_text("They are still being erased. Deadline:")
    ann.clock.set_fixed_time(later)
    expect(addendum).to_contain_text("The deadline was missed")
    net.start("site-2")
    expect(addendum).to_contain_text("They were erased on")
    expect(addendum).not_to_contain_text("The deadline was missed")
    expect(ann.get_by_text("Records of erased patients have turned up")).to_be_hidden()
