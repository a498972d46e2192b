"""What a search of the requests shows, and what it leaves in the audit trail."""

import json
import signal

import pytest
from browsing import fact, press, region, review, search, shoot, sign_in, token_of
from federation import eventually
from playwright.sync_api import expect


def done_by(net, who):
    """The actions of `who` in the audit trail, sign-ins apart, each with its case reference."""
    events = map(json.loads, net.call("site-1", "/v1/audit-trail").text.splitlines())
    return [(e["action"], e["reference"]) for e in events if e["who"] == who and e["action"] != "signed_in"]


@pytest.mark.parametrize(("node", "fault"), [("site-1", signal.SIGSTOP), ("hub-1", signal.SIGKILL)])
def test_a_result_never_stays_under_another_patients_id(page, local, node, fault):
    local.erase("site-1", ["100201"], wait="complete")
    sign_in(page, local, token_of(local, "ann"))
    search(page, "100201")
    expect(page.get_by_role("row", name="The patient's id")).to_contain_text("Erased")

    local.processes[node].send_signal(fault)
    search(page, "100202")
    assert page.locator("tbody tr").count() == 0
    expect(page.locator("#notice")).to_contain_text("may be out of date")
    if node == "hub-1":
        expect(page.get_by_text("The search did not finish")).to_be_visible()
    else:
        expect(page.get_by_text("Searching…")).to_be_visible()
        local.processes[node].send_signal(signal.SIGCONT)
        local.persist("site-1", "/v1/network")
        search(page, "100203")
        expect(page.get_by_text("No erasure has been requested under that id")).to_be_visible()
    assert page.locator("tbody tr").count() == 0


def test_an_open_request_says_that_it_may_be_out_of_date(page, local):
    local.erase("site-1", ["100201"], wait="complete")
    sign_in(page, local, token_of(local, "ann"))
    press(page, "button", "Request ")
    expect(page.get_by_role("dialog")).to_contain_text("Was held by")
    local.kill("site-1")
    expect(page.get_by_role("dialog")).to_contain_text("may be out of date")


def test_the_trail_has_what_happened_and_no_more(page, local):
    sign_in(page, local, token_of(local, "ann"))
    review(page, ["100201"], "DSR-42")
    page.get_by_role("button", name="Erase 1 patient").dblclick()
    expect(page.get_by_role("status")).to_have_text("1 of 1 erased")
    press(page, "link", "Requests")
    for text, way in [("DSR-42", "The case reference"), ("100201", "The patient's id")]:
        search(page, text)
        expect(page.locator("tbody tr")).to_contain_text(way)
    press(page, "button", "Request ")
    expect(fact(page.get_by_role("dialog"), "Was held by")).to_have_text("Northfield General")
    press(page, "button", "Download certificate")
    eventually(lambda: ("certificate_issued", None) in done_by(local, "ann"))
    assert done_by(local, "ann") == [
        ("previewed", None),
        ("erasure_requested", "DSR-42"),
        ("requests_searched", "DSR-42"),
        ("looked_up", None),
        ("request_opened", None),
        ("certificate_issued", None),
    ]


def test_a_case_that_is_named_like_a_patient_hides_no_look_up(local):
    local.persist("site-1", "/v1/erasures", json={"patient_ids": ["100201"], "reference": "100202"})
    ann = {"Authorization": f"Bearer {token_of(local, 'ann')}"}
    local.persist("site-1", "/v1/erasures/search", json={"text": "100202"}, headers=ann)
    assert done_by(local, "ann") == [("requests_searched", None), ("looked_up", None)]


def test_a_search_finds_the_list_in_which_a_patient_or_a_case_waits(page, local):
    local.persist(
        "site-1", "/v1/erasures?wait=complete", json={"patient_ids": ["100201"], "reference": "DSR-9"}
    )
    patients = [str(100_230 + patient) for patient in range(7)]
    assert local.call("site-1", "/v1/erasures", json={"patient_ids": patients, "reference": "DSR-9"}).json()[
        "draft"
    ]
    sign_in(page, local, token_of(local, "ann"))
    search(page, "dsr-9")
    expect(region(page, "This case is not finished: it waits in a draft")).to_be_visible()
    expect(page.locator("tbody tr")).to_have_count(1)
    shoot(page, "search-draft")
    for named_or_linked in ["100230", "site-2|B-77120"]:
        search(page, named_or_linked)
        expect(region(page, "This patient waits in a draft")).to_be_visible()
        expect(page.get_by_role("main")).not_to_contain_text("No erasure has been requested")

    press(page, "button", "Open the draft")
    press(page, "button", "Approve and erase")
    expect(page.locator("main tbody tr")).to_contain_text("Erased")
    expect(page.get_by_text("This patient waits in a draft")).to_have_count(0)


def test_a_search_finds_the_draft_of_a_link_that_the_review_did_not_show(page, local):
    request = {"patient_ids": ["100201", "100234"], "reference": "DSR-9", "reviewed": []}
    local.persist("site-1", "/v1/erasures?wait=complete", json=request)
    sign_in(page, local, token_of(local, "ann"))
    search(page, "site-2|B-77120")
    expect(region(page, "This patient waits in a draft")).to_be_visible()
    search(page, "DSR-9")
    expect(region(page, "This case is not finished: it waits in a draft")).to_be_visible()
    expect(page.locator("tbody tr").first).to_contain_text("waits in a draft")
