"""The console in headless Chromium. Screenshots are left in target/screenshots/."""

import json
import re
import shutil
from datetime import UTC, datetime, timedelta

from browsing import (
    HOSPITALS,
    NAME_FLAGS,
    NORTHFIELD,
    downloaded,
    fact,
    intercept_requests,
    press,
    region,
    review,
    rows_of,
    shoot,
    sign_in,
    sign_out,
    tile,
    token_of,
)
from federation import Federation, eventually, tamsin
from playwright.sync_api import Page, Route, expect


def test_from_a_registry_file_to_a_certificate_by_keyboard(page, net, tmp_path):
    sign_in(page, net, net.token("site-1"))
    press(page, "link", "Erase")
    registry = tmp_path / "registry.csv"
    registry.write_text(
        '\ufeffname,patient_id\r\n"Doe, J",MRN-everywhere\r\nRoe,MRN-2-7\r\nPoe,<b>MRN</b>\r\nRoe,MRN-2-7\r\n'
    )
    page.get_by_label("Or a registry file").set_input_files(registry)
    shoot(page, "name")
    press(page, "button", "Review")
    expect(tile(page, "Will be found")).to_have_text("2")
    cells = page.get_by_role("row", name="MRN-everywhere").get_by_role("cell")
    expect(cells).to_have_text(["2", "MRN-everywhere", "All hospitals (shared)", "3 hospitals", "8"])
    expect(page.get_by_role("cell", name="<b>MRN</b>")).to_be_visible()
    assert net.persist("site-1", "/v1/erasures")["total"] == 0

    press(page, "button", "Erase 3 patients")
    expect(page.get_by_role("status")).to_have_text("2 of 3 erased, 1 held by nobody")
    assert net.persist("site-2", "/v1/placements", json={"patient_ids": ["MRN-2-7"]}) == {"placements": [[]]}

    press(page, "button", "Request ")
    dialog = page.get_by_role("dialog")
    expect(fact(dialog, "Was held by")).to_have_text(", ".join(HOSPITALS.values()))
    shoot(page, "request-everywhere")
    dialog.get_by_text("Technical details").press("Enter")
    # Each of three hospitals shows its member's shard and its base's.
    expect(dialog.get_by_text("Before", exact=True).filter(visible=True)).to_have_count(6)
    expect(dialog.get_by_role("heading", name="of model part")).to_have_count(6)
    tamsin("verify", downloaded(page, "Download certificate"), "--trust", net.folder / "trust.json")
    press(page, "button", "Print for the patient's file")
    expect(page.frame_locator("iframe").locator("body")).to_contain_text(
        net.erase("site-1", ["MRN-everywhere"])[0]
    )
    page.keyboard.press("Escape")
    expect(page.get_by_role("button", name="Request ").first).to_be_focused()

    press(page, "link", "Requests")
    outcomes = [row["outcome"] for row in rows_of(downloaded(page, "Export"))]
    # MRN-everywhere was asked for a second time above, and each request has a line.
    assert sorted(outcomes) == ["erased", "erased", "erased", "not_found"]


def test_the_review_names_what_is_refused_unknown_linked_or_already_erased(page, local):
    local.persist(
        "site-1", "/v1/erasures?wait=complete", json={"patient_ids": ["100201"], "reference": "DSR-7"}
    )
    sign_in(page, local, token_of(local, "ann"))
    review(page, ["100234", "", "100234", "site-2|77121", "1.00234E+05"], "DSR-42")
    expect(region(page, "What to mend").locator("tbody tr")).to_have_text(
        [re.compile(r"^4.*B-\[0-9\]\{5\}"), re.compile("^5a spreadsheet")]
    )
    shoot(page, "refused")

    review(page, ["100202", "100234", "B-77121", "100201", "site-2|B-77122", "10023"], "DSR-42")
    expect(page.locator(".tile strong")).to_have_text(["3", "2", "1", "1"])
    missing = region(page, "Will not be found")
    expect(missing.get_by_role("cell")).to_have_text(["3", "B-77121", NORTHFIELD, "6", "10023", NORTHFIELD])
    expect(missing).to_contain_text(re.compile(r"mistyped.*another hospital's number.*site-2\|B-77120"))
    first = region(page, "Will be found").locator("tbody tr").first
    expect(first.get_by_role("cell")).to_have_text(
        ["2", "100234 and 1 linked identifier", NORTHFIELD, "2 hospitals", "8"]
    )
    expect(region(page, "Already requested").locator("tbody")).to_contain_text(
        re.compile("100201.*Erased.*DSR-7")
    )
    assert [row["patient_id"] for row in rows_of(downloaded(page, "Download these"))] == ["B-77121", "10023"]
    shoot(page, "review")

    press(page, "button", "Leave these out")
    expect(page.get_by_role("button", name="Erase 4 patients")).to_be_visible()
    expect(missing).to_have_count(0)
    press(page, "button", "Change the list")
    expect(page.get_by_label("Case reference")).to_have_value("DSR-42")
    expect(page.get_by_label("Patient ids")).to_have_value(re.compile("10023$"))
    assert local.persist("site-1", "/v1/erasures")["total"] == 1


def test_no_cell_of_the_consoles_own_files_is_a_formula(page, net):
    sign_in(page, net, net.token("site-1"))
    review(page, ["MRN-2-7", "+SUM(A2:B9)"], "=1+1;@A1")
    assert [row["patient_id"] for row in rows_of(downloaded(page, "Download these"))] == ["'+SUM(A2:B9)"]
    press(page, "button", "Erase 2 patients")
    receipts = rows_of(downloaded(page, "Download receipts"))
    assert [row["patient_id"] for row in receipts] == ["MRN-2-7", "'+SUM(A2:B9)"]
    assert {row["reference"] for row in receipts} == {"'=1+1;'@A1"}


def test_the_review_names_a_hospital_whose_holdings_are_unknown(page, federation):
    net = federation(2, "--lease", "1s", *NAME_FLAGS[:2]).start("hub-1", "site-1")
    sign_in(page, net, net.token("site-1"))
    net.persist("site-1", "/v1/network")
    review(page, ["MRN-1"])
    expect(region(page, "It is not known who has records at St Mary's")).to_be_visible()
    shoot(page, "unknown-hospital")


def test_a_request_shows_its_case_who_asked_and_whether_anybody_held_it(page, local):
    sign_in(page, local, token_of(local, "ann"))
    review(page, ["100234", "10023"], "DSR-42")
    press(page, "button", "Erase 2 patients")
    expect(page.get_by_role("status")).to_have_text("1 of 2 erased, 1 held by nobody")
    shoot(page, "follow")
    receipts = rows_of(downloaded(page, "Download receipts"))
    assert [(row["reference"], row["outcome"]) for row in receipts] == [
        ("DSR-42", "erased"),
        ("DSR-42", "not_found"),
    ]
    erased, unheld = (row["erasure_id"] for row in receipts)
    (elsewhere,) = local.erase("site-2", ["B-77101"], wait="complete")

    row = lambda id: page.get_by_role("row").filter(has_text=id[:12])
    colour = lambda id: row(id).locator(".chip").evaluate("chip => getComputedStyle(chip).color")
    for place in ["the list that was sent", "all requests"]:
        for id, standing in [(erased, "Erased"), (unheld, "Nobody held this identifier")]:
            expect(row(id).locator(".chip"), place).to_have_text(standing)
            for text in ["DSR-42", "ann"]:
                expect(row(id).get_by_role("cell", name=text, exact=True), place).to_be_visible()
        assert colour(erased) != colour(unheld)
        press(page, "link", "Requests")
        expect(row(elsewhere)).to_contain_text("another hospital")
    purged_at = local.persist("site-1", f"/v1/erasures/{erased}")["purged_at"]
    expect(row(erased).get_by_role("cell").nth(5).locator("time")).to_have_attribute("datetime", purged_at)

    dialog = page.get_by_role("dialog")
    press(page, "button", f"Request {erased}")
    expect(fact(dialog, "Was held by")).to_have_text("Northfield General, St Mary's")
    expect(fact(dialog, "Case reference")).to_have_text("DSR-42")
    expect(fact(dialog, "Asked by")).to_have_text("ann")
    expect(fact(dialog, "Covers")).to_contain_text("2 linked identifiers")
    deleted = dialog.get_by_role("listitem").filter(has_text="Records deleted")
    expect(deleted.locator("time")).to_have_attribute("datetime", purged_at)
    shoot(page, "request")
    page.keyboard.press("Escape")
    press(page, "button", f"Request {unheld}")
    expect(region(page, "Nothing was erased")).to_contain_text("site-2|B-77120")
    expect(dialog.get_by_role("button", name="Download certificate")).to_be_visible()
    expect(dialog.locator(".good")).to_have_count(0)
    shoot(page, "request-not-found")
    page.keyboard.press("Escape")

    # A linked identifier finds the person's erasure, and a request's own id need not have the form of a patient's.
    request_id = unheld if unheld[:12].isdigit() else unheld[:12]
    for text, found in [("site-2|B-77120", "Erased"), (request_id, "own id.*Nobody held")]:
        page.get_by_role("searchbox").fill(text)
        press(page, "button", "Search")
        expect(page.locator("tbody tr")).to_have_text([re.compile(found)])
    page.get_by_role("searchbox").fill("dsr-42")
    press(page, "button", "Search")
    expect(page.locator("tbody tr")).to_have_text([re.compile(erased[:12]), re.compile(unheld[:12])])


def test_a_search_gives_no_strangers_status_to_a_number_that_begins_a_request_id(page, net):
    [stranger] = net.erase("site-1", ["MRN-1-1"])
    sign_in(page, net, token_of(net, "ann"))
    page.get_by_role("searchbox").fill("MRN-1-1")
    page.keyboard.press("Enter")
    expect(page.locator("tbody tr")).to_contain_text("The patient's id")
    page.get_by_role("searchbox").fill(stranger[:8])
    page.keyboard.press("Enter")
    expect(page.get_by_text("No erasure has been requested for a patient with that id")).to_be_visible()
    expect(page.get_by_role("button", name=f"Request {stranger}")).to_be_visible()
    expect(page.locator("tbody tr")).to_have_count(0)


def test_a_long_list_is_a_draft_until_a_second_person_approves_it(page, local):
    intercept_requests(page)
    patients = [str(100_240 + patient) for patient in range(7)]
    drafts = page.get_by_role("link", name=re.compile("^Drafts"))
    sign_in(page, local, token_of(local, "ann"))
    for ids, reference in [(patients, "DSR-50"), ([*patients, "100250"], "DSR-51")]:
        review(page, ids, reference)
        press(page, "button", f"Send {len(ids)} patients for approval")
        expect(page.get_by_text("Draft: not yet requested")).to_be_visible()
        expect(page.get_by_role("main")).not_to_contain_text(re.compile("Accepted|receipts|safely stored"))
        shoot(page, "drafted")
        press(page, "link", "Requests")
        expect(page.get_by_text("No erasure has been requested yet.")).to_be_visible()
    expect(drafts).to_have_accessible_name("Drafts 2 waiting")

    press(page, "link", "Drafts")
    expect(region(page, "A list of 7 patients")).to_contain_text("somebody else must approve it")
    expect(page.get_by_role("button", name="Approve")).to_have_count(0)
    region(page, "A list of 8 patients").get_by_role("button", name="Cancel draft").press("Enter")
    press(page, "button", "Cancel the draft")
    expect(drafts).to_have_accessible_name("Drafts 1 waiting")

    sign_out(page)
    sign_in(page, local, token_of(local, "bob"))
    press(page, "link", "Drafts")
    press(page, "button", "Approve")
    dialog = page.get_by_role("dialog")
    dialog.get_by_text("Check it against your copy").press("Enter")
    for copy, verdict in [
        (patients[1:], "1 patient not on your copy"),
        (patients[::-1], "The lists are the same"),
    ]:
        dialog.get_by_label("Patient ids").fill("\n".join(copy))
        press(page, "button", "Compare")
        expect(dialog.get_by_role("status")).to_contain_text(verdict)
    shoot(page, "approve")

    def edit_meanwhile(route: Route) -> None:
        dialog.get_by_label("Patient ids").fill(patients[0])
        route.continue_()

    page.route("**/v1/erasures/preview", edit_meanwhile, times=1)
    with page.expect_response("**/v1/erasures/preview"):
        press(page, "button", "Compare")
    expect(dialog.get_by_role("button", name="Compare")).not_to_have_attribute("aria-busy", "true")
    expect(dialog.get_by_text("The lists are the same")).to_have_count(0)
    assert local.persist("site-1", "/v1/erasures")["total"] == 0
    press(page, "button", "Approve and erase 7 identifiers")
    expect(page.get_by_text("Approved: 7 requests accepted")).to_be_visible()
    expect(drafts).to_have_accessible_name("Drafts")

    press(page, "link", "Requests")
    expect(page.locator("tbody tr")).to_have_text([re.compile("DSR-50ann.*Erased")] * 7)
    press(page, "button", "Request ")
    expect(fact(dialog, "Approved by")).to_have_text("bob")


def test_a_late_link_is_a_draft_to_approve_or_cancel(page, local):
    earlier = local.erase("site-1", ["100201", "100202"], wait="complete")
    sign_in(page, local, token_of(local, "ann"))
    links = [["100201", "site-2|B-77101"], ["100202", "site-2|B-77102"]]
    index = {"Authorization": f"Bearer {token_of(local, 'patient-index', 'index')}"}
    local.persist("site-1", "/v1/links", json={"links": links}, headers=index)
    expect(page.get_by_role("link", name="Drafts 2 waiting")).to_be_visible()
    press(page, "link", "Drafts")
    right, wrong = (
        region(page, "Another identifier of an erased patient").filter(has_text=id[:12]) for id in earlier
    )
    expect(fact(right, "Linked by")).to_have_text("patient-index")
    expect(fact(right, "Link sent from")).to_have_text("Northfield General")
    shoot(page, "drafts")

    wrong.get_by_role("button", name="Cancel draft").press("Enter")
    press(page, "button", "Cancel the draft")
    expect(wrong).to_have_count(0)
    press(page, "button", "Approve")
    press(page, "button", "Approve and erase 1 identifier")
    expect(page.get_by_text("Nothing is waiting for a decision.")).to_be_visible()
    found = local.persist("site-2", "/v1/erasures/find", json={"patient_ids": ["B-77101", "B-77102"]})
    assert [erasure is not None for erasure in found["erasures"]] == [True, False]


def test_selected_drafts_are_cancelled_or_approved_together(page: Page, local: Federation) -> None:
    links = [[f"10020{number}", f"site-2|B-7710{number}"] for number in range(1, 5)]
    local.erase("site-1", [erased for erased, _ in links], wait="complete")
    index = {"Authorization": f"Bearer {token_of(local, 'patient-index', 'index')}"}
    local.persist("site-1", "/v1/links", json={"links": links}, headers=index)
    sign_in(page, local, token_of(local, "ann"))
    press(page, "link", "Drafts")
    expect(page.get_by_text("Decide by")).to_have_count(4)
    page.get_by_role("checkbox", name="Select").first.check()
    shoot(page, "drafts-selected")
    press(page, "button", "Cancel selected")
    press(page, "button", "Cancel 1 draft")
    expect(page.get_by_text("Decide by")).to_have_count(3)

    press(page, "button", "Select all")
    press(page, "button", "Review selected")
    expect(page.get_by_role("dialog").get_by_role("row")).to_have_count(4)
    local.persist("site-1", "/v1/links", json={"links": [[links[1][1], "site-3|100234"]]}, headers=index)
    press(page, "button", "Approve 3 drafts and erase 3 identifiers")
    expect(region(page, "Approved 2 drafts, and not 1 other")).to_be_visible()
    found = local.persist("site-1", "/v1/erasures/find", json={"patient_ids": [id for _, id in links]})
    assert [erasure is not None for erasure in found["erasures"]] == [False, False, True, True]


def test_an_open_request_downloads_a_certificate_that_names_a_later_draft(page, local):
    [erased] = local.erase("site-1", ["100201"], wait="complete")
    sign_in(page, local, token_of(local, "ann"))
    press(page, "link", "Requests")
    press(page, "button", f"Request {erased}")
    expect(page.get_by_role("button", name="Download certificate")).to_be_visible()
    index = {"Authorization": f"Bearer {token_of(local, 'patient-index', 'index')}"}
    local.persist("site-1", "/v1/links", json={"links": [["100201", "site-2|B-77101"]]}, headers=index)
    expect(page.get_by_text("A linked identifier of this patient is not erased")).to_be_visible()
    certificate = json.loads(downloaded(page, "Download certificate").read_text())
    assert certificate["content"]["summary"]["identifiers_remain"]


def test_only_what_was_shown_is_erased_and_the_rest_can_be_checked(page, local):
    index = {"Authorization": f"Bearer {token_of(local, 'patient-index', 'index')}"}
    link = lambda *ids: local.persist("site-1", "/v1/links", json={"links": [ids]}, headers=index)
    erased = lambda *ids: [
        erasure is not None
        for erasure in local.persist("site-1", "/v1/erasures/find", json={"patient_ids": ids})["erasures"]
    ]
    sign_in(page, local, token_of(local, "ann"))
    review(page, ["100234"])
    expect(region(page, "Linked identifiers, which are erased too").get_by_role("cell")).to_have_text(
        ["1", "100234", "St Mary's", "admin", "Northfield General"]
    )
    shoot(page, "review-linked")
    link("100234", "site-3|100234")
    press(page, "button", "Erase 1 patient")
    expect(page.get_by_role("status")).to_have_text("0 of 1 wholly erased, 1 with a linked id in a draft")
    assert erased("site-2|B-77120", "site-3|100234") == [True, False]

    dialog = page.get_by_role("dialog")
    press(page, "button", "Request ")
    expect(dialog.get_by_text("Out of use, but a linked id waits in a draft")).to_be_visible()
    shoot(page, "request-with-draft")
    press(page, "button", "Open the draft")
    rows = region(page, "Linked identifiers").locator("tbody tr")
    expect(rows).to_have_text(
        [re.compile("Riverside Infirmarypatient-indexNorthfield GeneralRiverside Infirmary")]
    )
    dialog.get_by_text("Check it against an id").press("Enter")
    dialog.get_by_label("Patient ids").fill("site-3|100234\n100235")
    press(page, "button", "Compare")
    expect(dialog.get_by_role("status").locator("tbody tr")).to_have_text(
        [re.compile("would erase it"), re.compile("Not in this draft")]
    )
    shoot(page, "draft")

    link("site-3|100234", "site-2|B-77150")
    press(page, "button", "Approve and erase 1 identifier")
    expect(region(page, "Nothing was erased: the draft has changed")).to_contain_text("added 1 identifier")
    expect(rows).to_have_text([re.compile("newSt Mary's"), re.compile("Riverside")])
    assert erased("site-3|100234", "site-2|B-77150") == [False, False]
    shoot(page, "draft-changed")
    local.kill("site-3")
    press(page, "button", "Approve and erase 2 identifiers")
    expect(dialog).to_contain_text("Approved: 2 requests accepted")
    page.keyboard.press("Escape")
    expect(page.get_by_text("Out of use, but a linked id is still being erased")).to_be_visible()
    local.start("site-3")
    expect(page.get_by_role("status")).to_have_text("1 of 1 erased")


def test_the_audit_trail_is_paged_and_exported_without_patient_ids(page, net):
    for patient in range(30):
        net.persist(
            "site-1",
            "/v1/erasures",
            json={"patient_ids": [f"MRN-1-{patient}"], "reference": f"DSR-{patient}"},
        )
    sign_in(page, net, "guess")
    expect(page.get_by_role("alert")).to_contain_text("did not accept")
    sign_in(page, net, token_of(net, "ann"))
    review(page, ["MRN-2-1", "MRN-2-2"])
    expect(tile(page, "Will be found")).to_have_text("2")

    press(page, "link", "Audit trail")
    rows = page.locator("tbody tr")
    expect(rows).to_have_count(25)
    shoot(page, "trail")
    lines, number = rows.all_text_contents(), 1
    while page.get_by_role("button", name="Older").is_enabled():
        press(page, "button", "Older")
        number += 1
        expect(page.get_by_text(f"Page {number}")).to_be_visible()
        lines += rows.all_text_contents()
    assert sum("annLooked for patients across the network2" in line for line in lines) == 1
    assert sum("Was refused" in line for line in lines) == 1
    cases = re.findall(r"Asked for erasure1DSR-(\d+)[0-9a-f]{12}$", "\n".join(lines), re.MULTILINE)
    assert cases == [str(patient) for patient in reversed(range(30))]
    press(page, "button", "Newer")
    expect(rows).to_have_count(25)

    export = downloaded(page, "Export")
    assert sum(row["action"] == "erasure_requested" for row in rows_of(export)) == 30
    assert "MRN" not in export.read_text() + page.content()
    press(page, "button", "Show the newest")
    expect(rows.first).to_contain_text("annExported")


def test_a_blocked_request_stays_first_among_100_000(page, net):
    intercept_requests(page)
    before = [f"MRN-old-{number}" for number in range(50_000)]
    net.erase("site-1", before, wait="complete")
    net.kill("site-3")
    (blocked,) = net.erase("site-2", ["MRN-everywhere"])
    net.erase("site-1", [f"MRN-new-{number}" for number in range(49_999)], wait="complete")

    sign_in(page, net, net.token("site-1"))
    first = page.locator("tbody tr").first
    for text in [blocked[:12], "Riverside Infirmary · away", "71 h", "left"]:
        expect(first).to_contain_text(text)
    expect(tile(page, "Blocked")).to_have_text("1")
    shoot(page, "requests")

    # The console goes by the hub's clock, which cannot be wound forward, so its word is changed on the way.
    def four_days_later(route):
        network = net.persist("site-1", "/v1/network")
        route.fulfill(
            json={**network, "as_of": (datetime.now(UTC) + timedelta(days=4, minutes=30)).isoformat()}
        )

    page.route("**/v1/network", four_days_later)
    expect(first).to_contain_text("overdue by 24 h")
    page.unroute_all(behavior="wait")

    page.get_by_role("button", name="Next").press("Enter")
    expect(page.get_by_text("26–50 of 100,000")).to_be_visible()
    expect(page.get_by_role("button", name="Next")).to_be_focused()
    expect(page.locator("tbody tr")).to_have_count(25)

    page.get_by_role("searchbox").fill("MRN-old-4242")
    page.keyboard.press("Enter")
    expect(page.locator("tbody tr")).to_have_text([re.compile(net.erase("site-1", ["MRN-old-4242"])[0][:12])])
    page.get_by_role("searchbox").fill("MRN-1-1")
    page.keyboard.press("Enter")
    expect(page.get_by_text("No erasure has been requested under that id")).to_be_visible()

    press(page, "link", "Network")
    expect(tile(page, "Hospitals online")).to_have_text("2 of 3")
    expect(page.locator(".hospitals .away")).to_contain_text(
        re.compile("Riverside Infirmary.*site-3.*1 to erase")
    )
    expect(page.locator(".hospitals .away").get_by_role("img")).to_have_accessible_name("0% in the model")
    shoot(page, "network")
    page.get_by_text("Technical details").press("Enter")
    expect(page.get_by_role("row", name="Riverside").get_by_role("cell")).to_have_text(
        ["Riverside Infirmary", "0", "0", "4"]
    )
    net.start("site-3")
    expect(tile(page, "Closed")).to_have_text("100,000")
    press(page, "button", "Shard 0: serving")
    expect(page.get_by_role("dialog").get_by_role("listitem")).to_have_count(8)

    net.kill("hub-1")
    expect(page.locator("#notice")).to_contain_text("This page may be out of date")


def test_the_network_page_lists_what_hospitals_have_proposed(page, net):
    plan = net.persist("site-2", "/v1/model")["serving"] | {"seed": 7}
    assert net.call("site-2", "/v1/model/candidate", json=plan).status_code == 202
    sign_in(page, net, token_of(net, "officer"))
    press(page, "link", "Network")
    for words in ["Train a candidate", "St Mary's", "1 hospital"]:
        expect(region(page, "Proposed changes")).to_contain_text(words)


def test_sign_in_follows_roles_and_revocation(page, federation):
    net = federation(1).start()
    make = lambda role: tamsin("token", "create", net.folder / "site-1", role, "--role", role).split()[0]
    for token, complaint in [("guess", "did not accept"), (make("predict"), "needs the role")]:
        sign_in(page, net, token)
        expect(page.get_by_role("alert")).to_contain_text(complaint)
    shoot(page, "sign-in")

    sign_in(page, net, make("audit"))
    expect(page.get_by_role("navigation").get_by_role("link")).to_have_text(
        ["Requests", "Drafts", "Registries", "Audit trail", "Network"]
    )
    tamsin("token", "revoke", net.folder / "site-1", "audit")
    expect(page.get_by_label("Access token")).to_be_visible()


def test_a_registrys_columns_say_whose_patients_are_erased(page, local, tmp_path):
    sign_in(page, local, token_of(local, "ann"))
    press(page, "link", "Erase")
    registry = tmp_path / "registry.csv"
    registry.write_text("Facility;patient_id;Surname;Ward\nRiverside Infirmary;100234;Müller;4\n", "utf-16")
    page.get_by_label("Or a registry file").set_input_files(registry)
    press(page, "button", "Review")
    expect(region(page, "What to mend")).to_contain_text("“Ward” is not understood")
    page.get_by_label("Ignore “Ward”").check()
    shoot(page, "unknown-column")
    press(page, "button", "Review")
    whose = region(page, "Whose numbers these are")
    expect(whose.get_by_role("listitem")).to_have_text(["Riverside Infirmary (site-3): 1 identifier"])
    expect(whose).to_contain_text("Columns not used: Surname, Ward")
    press(page, "button", "Erase 1 patient")
    expect(page.get_by_role("status")).to_have_text("1 of 1 erased")
    assert [local.persist(site, "/v1/status")["patients"] for site in local.sites] == [100, 100, 0]
    press(page, "link", "Network")
    expect(page.get_by_text("of 200 patients")).to_be_visible()


def test_the_trail_shows_a_gap_and_who_erased_this_hospitals_patients(page, local):
    # With a mirror, the site deposits no more of its trail in the ledger. This one is lost with `data/`.
    local.kill("site-1")
    settings = local.folder / "site-1/site.toml"
    settings.write_text('mirror = "data/mirror"\n' + settings.read_text())
    local.start("site-1")
    eventually(lambda: local.persist("site-1", "/v1/audit-trail/latest")["is_witnessed"])
    local.erase("site-2", ["B-77120"], wait="complete")
    local.kill("site-1")
    shutil.rmtree(local.folder / "site-1/data")
    local.start("site-1")
    local.persist("site-1", "/v1/network")
    sign_in(page, local, token_of(local, "ann"))
    press(page, "link", "Audit trail")
    expect(region(page, "This trail is not complete")).to_contain_text("were lost")
    expect(page.get_by_role("row", name="Gap: events are missing")).to_be_visible()
    expect(page.get_by_role("row", name="Erasure of this hospital's patients")).to_contain_text("St Mary's")
    shoot(page, "trail-gap")
