"""The steps of erasing, when the officer goes back, mends a file, is interrupted or has to wait."""

import re

import pytest
from browsing import (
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
from playwright.sync_api import Page, expect


def test_back_keeps_the_list_and_erase_starts_a_new_one(page, local):
    sign_in(page, local, token_of(local, "ann"))
    review(page, ["100201"], "DSR-1")
    expect(tile(page, "Will be found")).to_have_text("1")
    page.go_back()
    expect(page.get_by_label("Patient ids")).to_have_value("100201")
    press(page, "link", "Network")
    press(page, "link", "Erase")
    expect(page.get_by_label("Case reference")).to_have_value("DSR-1")

    press(page, "button", "Review")
    press(page, "button", "Erase 1 patient")
    expect(page.get_by_role("status")).to_have_text("1 of 1 erased")
    press(page, "link", "Erase")
    for label in ["Patient ids", "Case reference"]:
        expect(page.get_by_label(label)).to_have_value("")
    page.go_back()
    assert [row["patient_id"] for row in rows_of(downloaded(page, "Download receipts"))] == ["100201"]


def test_forward_never_confirms_a_list_that_was_changed(page, local):
    sign_in(page, local, token_of(local, "ann"))
    review(page, ["100201"])
    press(page, "button", "Change the list")
    page.get_by_label("Patient ids").fill("100202")
    page.go_forward()
    expect(page).to_have_url(re.compile("#erase$"))
    expect(page.get_by_label("Patient ids")).to_have_value("100202")


def test_pressing_twice_sends_one_request(page, local):
    intercept_requests(page)
    sign_in(page, local, token_of(local, "ann"))
    review(page, ["100201"])
    held = []
    page.route("**/v1/erasures", lambda route: held.append(route))
    press(page, "button", "Erase 1 patient")
    page.keyboard.press("Enter")
    expect(page.get_by_text("Still waiting for the site")).to_be_visible()
    (only,) = held
    only.continue_()
    expect(page.get_by_role("status")).to_have_text("1 of 1 erased")


def test_a_reply_that_breaks_off_leaves_the_erasure_in_doubt(page: Page, local: Federation) -> None:
    page.add_init_script("""
        const whole = window.fetch;
        const broken = () => new Response(new ReadableStream({ pull: (body) => body.error(new Error("cut")) }));
        window.fetch = (path, options) => whole(path, options).then((reply) => reply.status === 202 ? broken() : reply);
    """)
    sign_in(page, local, token_of(local, "ann"))
    review(page, ["100201"])
    press(page, "button", "Erase 1 patient")
    expect(page.locator(".confirm .error")).to_contain_text("That may or may not have been done")


def test_a_mended_file_is_asked_for_again_and_a_file_can_be_removed(page, local, tmp_path):
    sign_in(page, local, token_of(local, "ann"))
    press(page, "link", "Erase")
    registry, chooser = tmp_path / "registry.csv", page.get_by_label("Or a registry file")
    registry.write_text("patient_id\n1.00201E+05\n")
    chooser.set_input_files(registry)
    press(page, "button", "Review")
    expect(region(page, "What to mend")).to_be_visible()
    # The browser tells versions of a file apart by their times, and may keep only the seconds.
    chosen_at = registry.stat().st_mtime
    eventually(
        lambda: registry.write_text("patient_id\n100201\n") and registry.stat().st_mtime > chosen_at + 1
    )
    press(page, "button", "Review")
    expect(page.get_by_text("so choose it again")).to_be_visible()
    expect(chooser).to_have_value("")

    chooser.set_input_files(registry)
    shoot(page, "file-chosen")
    press(page, "button", "Review")
    press(page, "button", "Change the list")
    press(page, "button", "Remove the file")
    page.get_by_label("Patient ids").fill("100202\n100203")
    press(page, "button", "Review")
    expect(tile(page, "Will be found")).to_have_text("2")


def test_a_draft_counts_patients_and_both_people_get_receipts(page, local):
    patients = [str(100_230 + patient) for patient in range(7)]
    sign_in(page, local, token_of(local, "ann"))
    review(page, patients, "DSR-50")
    press(page, "button", "Send 7 patients for approval")
    expect(fact(page, "Patients")).to_have_text("7")

    bob = page.context.browser.new_page(ignore_https_errors=True)
    sign_in(bob, local, token_of(local, "bob"))
    press(bob, "link", "Drafts")
    expect(fact(region(bob, "A list of 7 patients"), "Links add")).to_have_text("1 identifier")
    press(bob, "button", "Approve")
    bob.get_by_text("Check it against your copy").press("Enter")
    bob.get_by_label("Patient ids").fill("\n".join(patients))
    press(bob, "button", "Compare")
    expect(region(bob, "The lists are the same")).to_be_visible()
    press(bob, "button", "Approve and erase 8 identifiers")
    expect(page.get_by_role("status")).to_have_text("7 of 7 erased")
    shoot(bob, "approved")

    def receipts(tab):
        rows = rows_of(downloaded(tab, "Download receipts"))
        return [(row["patient_id"], row["reference"], row["outcome"]) for row in rows]

    expected = [(patient, "DSR-50", "erased") for patient in patients]
    assert receipts(page) == receipts(bob) == expected
    page.reload()
    review(page, patients)
    assert receipts(page) == expected
    press(page, "link", "Audit trail")
    expect(page.get_by_role("row", name="Sent a list").get_by_role("cell").nth(3)).to_have_text("7")


def test_the_sender_sees_that_a_draft_was_cancelled(page, local):
    sign_in(page, local, token_of(local, "ann"))
    review(page, [str(100_240 + patient) for patient in range(7)])
    press(page, "button", "Send 7 patients for approval")
    expect(page.get_by_text("Waiting for a second person")).to_be_visible()
    (draft,) = local.persist("site-1", "/v1/drafts")["drafts"]
    local.persist("site-1", f"/v1/drafts/{draft['id']}/cancel", json={})
    expect(page.get_by_text("the list was not requested")).to_be_visible()


def test_following_names_the_hospital_that_is_down(page, local):
    sign_in(page, local, token_of(local, "ann"))
    review(page, ["100234"])
    local.kill("site-2")
    press(page, "button", "Erase 1 patient")
    expect(page.get_by_role("status")).to_have_text("0 of 1 erased, 1 in progress, waiting for St Mary's")
    expect(page.locator("tbody tr")).to_contain_text("Waiting for St Mary's · away")
    shoot(page, "follow-blocked")


def test_a_reference_is_refused_at_review_or_else_wraps(page, local):
    def expect_nothing_off_screen():
        overflowing = "boxes => boxes.filter(box => box.scrollWidth > box.clientWidth).length"
        assert page.locator("html, .scroll, dialog").evaluate_all(overflowing) == 0

    sign_in(page, local, token_of(local, "ann"))
    for reference, rule in [("DSR-100201", "not hold a patient's id"), ("W" * 129, "1 to 128 characters")]:
        review(page, ["100201"], reference)
        expect(page.locator("form").get_by_role("alert")).to_contain_text(rule)

    review(page, ["100201"], "W" * 128)
    expect(tile(page, "Will be found")).to_have_text("1")
    expect_nothing_off_screen()
    press(page, "button", "Erase 1 patient")
    expect(page.get_by_role("status")).to_have_text("1 of 1 erased")
    expect_nothing_off_screen()
    for name, heading in [("Audit trail", "When"), ("Requests", "Records deleted")]:
        press(page, "link", name)
        expect(page.get_by_role("columnheader", name=heading)).to_be_visible()
        expect_nothing_off_screen()
    shoot(page, "long-reference")
    press(page, "button", "Request ")
    expect(page.get_by_role("dialog")).to_contain_text("WWW")
    expect_nothing_off_screen()


def test_signing_in_while_the_site_is_down_does_not_blame_the_token(page, federation):
    intercept_requests(page)
    net = federation(1).start()
    page.goto(net.url("site-1"))
    page.get_by_label("Access token").fill(net.token("site-1"))
    net.kill("site-1")
    page.keyboard.press("Enter")
    expect(page.get_by_role("alert")).to_contain_text("the site does not answer")
    page.route("**/v1/me", lambda route: route.fulfill(status=502, body="<h1>Bad Gateway</h1>"))
    page.keyboard.press("Enter")
    expect(page.get_by_role("alert")).to_contain_text("error 502")
    page.unroute("**/v1/me")
    net.start("site-1")
    page.keyboard.press("Enter")
    expect(page.locator("#caller")).to_have_text("admin")


def test_a_list_outlasts_a_token_but_not_a_sign_out(page, local):
    created = tamsin("token", "create", local.folder / "site-1", "ann", "--role=erase", "--expires=30s")
    sign_in(page, local, created.split()[0])
    review(page, ["100201"], "DSR-1")
    expect(page.get_by_text("Your access token has expired")).to_be_visible()
    expect(page.get_by_text("Your list is kept")).to_be_visible()
    assert "100201" not in page.content() + page.evaluate("JSON.stringify([sessionStorage, localStorage])")
    shoot(page, "expired")

    page.get_by_label("Access token").fill(token_of(local, "ann-again"))
    page.keyboard.press("Enter")
    expect(page.get_by_label("Patient ids")).to_have_value("100201")
    expect(page.get_by_label("Case reference")).to_have_value("DSR-1")
    sign_out(page)
    page.get_by_label("Access token").fill(token_of(local, "bob"))
    page.keyboard.press("Enter")
    expect(page.get_by_label("Patient ids")).to_have_value("")


def review_stay(page: Page, patient: str, encounter: str = "1") -> None:
    press(page, "link", "Erase")
    press(page, "link", "Remove only one stay")
    page.get_by_label("Patient's id").fill(patient)
    page.get_by_label("Encounter's id").fill(encounter)
    press(page, "button", "Review")


@pytest.mark.parametrize("is_stay", [False, True])
def test_send_for_approval_makes_a_draft_even_if_the_limit_has_eased(page: Page, local: Federation, is_stay: bool) -> None:
    local.erase("site-1", [str(100_210 + number) for number in range(6)], "complete")
    sign_in(page, local, local.token("site-1"))
    review_stay(page, "100201") if is_stay else review(page, ["100201"])
    expect(page.get_by_role("button", name="for approval")).to_be_visible()
    settings = local.folder / "site-1/site.toml"
    settings.write_text(settings.read_text().replace("above = 6", "above = 60"))
    local.kill("site-1")
    local.start("site-1").settle()
    with page.expect_response(re.compile("/v1/erasures(/stays)?$")) as reply:
        press(page, "button", "for approval")
    assert reply.value.status == 409
    assert len(local.persist("site-1", "/v1/drafts")["drafts"]) == 1
