"""The letter that a privacy office gives to a patient, through each interface."""

import json

import pytest
from browsing import press, search, sign_in, token_of
from federation import Federation, eventually
from federation import tamsin as command
from playwright.sync_api import Page, expect

import tamsin


def ask(client: tamsin.Client, patients: list[str], reference: str) -> list[str]:
    """The ids of the erasures, once they are accepted."""
    return [erasure.id for erasure in client.erase(patients, reference=reference, wait="accepted")]


def letters_in_trail(net: Federation) -> list[list[str]]:
    text = eventually(lambda: (reply := net.call("site-1", "/v1/audit-trail")).ok and reply.text)
    events = map(json.loads, text.splitlines())
    return [event["pseudonyms"] for event in events if event["action"] == "letter_issued"]


def test_a_letter_follows_its_request_and_names_the_hospitals(local: Federation) -> None:
    client = tamsin.Client.from_cluster(local.folder)
    local.kill("site-2")
    linked, unknown = ask(client, ["100234", "nobody"], "DSR-42")
    client.wait([linked], state="fenced")
    letter = client.letter(linked)
    assert letter.startswith("The removal of your records is not finished yet\n")
    assert "St Mary's. The work is due" in letter

    local.start("site-2")
    client.wait([linked, unknown])
    letter = command("letter", local.folder / "site-1", linked)
    assert letter.startswith("Your records have been removed")
    assert "Northfield General and St Mary's had deleted" in letter
    assert "DSR-42" in letter and "Riverside" not in letter and "100234" not in letter
    assert "<h1>We found no records to remove</h1>" in client.letter(unknown, html=True)
    with pytest.raises(tamsin.TamsinError, match="no such erasure"):
        client.letter("0" * 32)
    eventually(lambda: letters_in_trail(local) == [[linked], [linked], [unknown]])


def test_the_console_prints_the_letter(page: Page, local: Federation) -> None:
    client = tamsin.Client.from_cluster(local.folder)
    (linked,) = ask(client, ["100234"], "DSR-42")
    client.wait([linked])
    sign_in(page, local, token_of(local, "auditor", "audit"))
    search(page, "DSR-42")
    press(page, "button", f"Request {linked}")
    press(page, "button", "Print a letter to the patient")
    expect(page.frame_locator("iframe").locator("body")).to_contain_text("and St Mary's had deleted")
