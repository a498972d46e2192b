"""The console says what waits in a draft, what deciding it does, and on whose behalf it erases."""

import datetime
from collections.abc import Callable

import pytest
from browsing import downloaded, fact, press, region, review, rows_of, search, shoot, sign_in, token_of
from federation import Federation, eventually
from federation import tamsin as run
from playwright.sync_api import Page, expect

import tamsin

STAYS = [("anna", "V-101"), ("anna", "V-102"), ("anna-2", "V-103"), ("anna-2", "V-104"), ("bert", "V-105")]
Start = Callable[..., Federation]


@pytest.fixture
def start(federation: Start) -> Start:
    def start(limit: int | None = None, sites: int = 1) -> Federation:
        net = federation(sites)
        with open(net.folder / "site-1/site.toml", "a") as settings:
            settings.write("" if limit is None else f"\n[approval]\nabove = {limit}\n")
        rows = "".join(f"{patient},{stay},1,80,0,2001-03-01\n" for patient, stay in STAYS)
        table = "patient_id,encounter_id,hour,HR,SepsisLabel,admission_date\n" + rows
        net.start().persist("site-1", "/v1/records", data=table, headers={"Content-Type": "text/csv"})
        return net

    return start


def client(net: Federation, name: str, role: str = "erase") -> tamsin.Client:
    return tamsin.Client(net.url("site-1"), token=token_of(net, name, role), ca=net.folder / "ca.pem")


def test_a_batch_that_was_said_to_wait_does_and_shows_its_date_and_what_cancelling_it_does(
    start: Start, page: Page
) -> None:
    net = start(limit=3)
    sign_in(page, net, token_of(net, "ann"))
    press(page, "link", "Erase")
    press(page, "link", "Set how long stays are kept")
    page.get_by_label("Years after admission").fill("10")
    press(page, "button", "Review")
    expect(region(page, "What would be erased")).to_contain_text("would wait for a second person")
    bob = client(net, "bob")
    bob.erase_stays(STAYS[:3])
    press(page, "button", "Keep stays for 10 years")
    expect(region(page, "Waiting for a second person")).to_contain_text("2 stays")
    shoot(page, "retention-waiting")
    assert net.persist("site-1", "/v1/status")["records"] == 2
    assert "wait for a second person as draft" in run("retention", net.folder / "site-1")

    press(page, "link", "Drafts")
    year = datetime.datetime.now(datetime.UTC).year - 10
    expect(fact(region(page, "A list of 2 single stays"), "Admitted before")).to_contain_text(f"{year}-")
    press(page, "button", "Open…")
    expect(fact(page.get_by_role("dialog"), "Admitted before")).to_contain_text(f"{year}-")
    press(page, "button", "Close")
    press(page, "button", "Cancel draft…")
    expect(page.get_by_role("dialog")).to_contain_text("This suspends the whole limit")
    shoot(page, "retention-cancel")
    press(page, "button", "Cancel the draft and suspend the limit")
    expect(page.get_by_text("The limit is suspended")).to_be_visible()
    assert bob.retention()["limit"]["is_suspended"]


def test_a_limit_goes_by_the_usual_rule_once_its_promised_batch_is_approved(start: Start) -> None:
    net = start(limit=3)
    ann, bob = client(net, "ann"), client(net, "bob")
    ann.set_retention(ann.preview_retention(10))
    net.kill("site-1")
    net.start("site-1")
    (draft,) = eventually(lambda: bob.retention().get("waiting"))
    assert bob.retention()["limit"]["awaits_approval"]
    bob.approve_draft(draft["id"])
    assert "awaits_approval" not in bob.retention()["limit"]


@pytest.mark.parametrize("asked_at", ["site-1", "site-2"])
def test_an_id_that_a_links_draft_erases_goes_under_its_patients_request(
    start: Start, page: Page, asked_at: str
) -> None:
    net = start(sites=2)
    net.persist(asked_at, "/v1/erasures?wait=complete", json={"patient_ids": ["anna"], "reference": "DSR-7"})
    asker = net.persist("site-1", "/v1/me")["name"]
    client(net, "feed", "load").link([["anna", "anna-2"]])
    sign_in(page, net, token_of(net, "bob"))
    press(page, "link", "Drafts")
    press(page, "button", "Approve…")
    press(page, "button", "Approve and erase 1 identifier")
    expect(page.get_by_text("Approved: 1 request accepted")).to_be_visible()
    (later,) = net.erase("site-2", ["anna-2"], wait="complete")
    net.lose_disk("site-1")
    net.start("site-1")

    page.reload()
    press(page, "link", "Requests")
    line = {line["id"]: line for line in rows_of(downloaded(page, "Export"))}[later]
    expected = ("DSR-7", asker) if asked_at == "site-1" else ("", "site-2")
    assert (line["kind"], line["reference"], line["requested_by"], line["approved_by"]) == (
        "request",
        *expected,
        "bob",
    )
    search(page, "DSR-7")
    expect(page.get_by_role("row", name="The case reference")).to_have_count(2 if asked_at == "site-1" else 0)


def test_drafts_that_several_hospitals_approve_in_turn_go_under_the_patients_own_request(
    start: Start,
) -> None:
    net = start(sites=3)
    net.persist("site-1", "/v1/erasures?wait=complete", json={"patient_ids": ["anna"], "reference": "DSR-7"})
    asker = net.persist("site-1", "/v1/me")["name"]
    erased, shown = "anna", []
    for site in "site-2", "site-3", "site-1":
        officer = tamsin.Client(net.url(site), token=net.token(site), ca=net.folder / "ca.pem")
        linked = f"anna at {site}"
        officer.link([[erased, linked]])
        officer.approve_drafts(officer.drafts(review=True))
        (found,) = net.persist(site, "/v1/erasures/find", json={"patient_ids": [linked]})["erasures"]
        shown.append((found["reference"], found["requested_by"]))
        erased = linked
    assert shown == [(None, "site-1"), (None, "site-1"), ("DSR-7", asker)]


def test_late_charts_that_are_approved_go_under_their_patients_requests(start: Start) -> None:
    net = start()
    for asker, number in ("ann", "N-1"), ("bob", "N-2"):
        client(net, asker).erase([number], reference=f"case of {asker}")
    charts = [{"id": chart, "numbers": [number]} for chart, number in (("anna", "N-1"), ("bert", "N-2"))]
    headers = {"Authorization": f"Bearer {token_of(net, 'index', 'admin')}"}
    net.persist("site-1", "/v1/charts", json={"charts": charts}, headers=headers)
    officer = client(net, "carl")
    officer.approve_drafts(officer.drafts(review=True))
    found = net.persist("site-1", "/v1/erasures/find", json={"patient_ids": ["anna", "bert"]})["erasures"]
    shown = [(each["reference"], each["requested_by"], each["approved_by"]) for each in found]
    assert shown == [("case of ann", "ann", "carl"), ("case of bob", "bob", "carl")]


def test_a_search_tells_a_waiting_stay_from_its_patient_and_finds_the_stays_of_linked_ids(
    start: Start, page: Page
) -> None:
    net = start(limit=1)
    ann = client(net, "ann")
    client(net, "index", "admin").link([["anna", "anna-2"]])
    ann.erase_stays(STAYS[2:3])
    with pytest.raises(tamsin.ApprovalRequired):
        ann.erase_stays(STAYS[3:4])
    sign_in(page, net, token_of(net, "bob"))
    for patient in "anna", "anna-2":
        search(page, patient)
        expect(region(page, "A single stay of this patient waits in a draft")).to_be_visible()
        expect(page.get_by_role("row", name="The patient's id")).to_contain_text("One stay: erased")
        expect(region(page, "This patient waits in a draft")).to_have_count(0)
    shoot(page, "search-of-a-waiting-stay")

    with pytest.raises(tamsin.ApprovalRequired) as waiting:
        ann.erase(["anna"])
    search(page, "anna")
    expect(region(page, "This patient waits in a draft")).to_be_visible()
    client(net, "carl").approve_draft(waiting.value.draft)
    search(page, "anna")
    expect(page.get_by_role("row", name="The patient's id")).to_have_count(2)


def test_with_the_hub_down_a_message_says_either_that_it_failed_or_that_it_may_have_worked(
    start: Start, page: Page
) -> None:
    net = start()
    sign_in(page, net, token_of(net, "ann"))
    review(page, ["bert"])
    expect(page.get_by_role("button", name="Erase 1 patient")).to_be_visible()
    net.kill("hub-1")
    press(page, "button", "Erase 1 patient")
    message = page.locator(".confirm .error")
    expect(message).to_contain_text("That may or may not have been done")
    assert "did not work" not in message.inner_text()
    print(message.inner_text())

    press(page, "button", "Change the list")
    press(page, "button", "Review")
    expect(page.locator("form .error")).to_contain_text("That did not work")
    assert "may" not in page.locator("form .error").inner_text()
    print(page.locator("form .error").inner_text())
