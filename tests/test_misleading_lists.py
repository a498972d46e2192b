"""A list that matches nobody, or that would erase much of a hospital, misleads nobody by any door."""

import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from browsing import NAME_FLAGS, fact, press, region, review, shoot, sign_in, tile, token_of
from federation import TAMSIN, Federation, eventually
from federation import tamsin as run
from playwright.sync_api import Page, expect

import tamsin

NAME = "opt-out"
PATIENTS = [f"00{94_000_000 + number}" for number in range(1_000)]
STRANGERS = [f"00{77_000_000 + number}" for number in range(60_000)]
SHARE = "950 of the 1000 patients of St Mary's (site-2), or 95%"
Make = Callable[..., Federation]


def load(net: Federation, site: str, patients: list[str]) -> None:
    rows = "".join(f"{patient},1,1,80,0\n" for patient in patients)
    table = "patient_id,encounter_id,hour,HR,SepsisLabel\n" + rows
    net.persist(site, "/v1/records", data=table, headers={"Content-Type": "text/csv"})


@pytest.fixture
def net(federation: Make) -> Federation:
    """All lists go to site-1, and all the patients are at site-2."""
    net = federation(2, *NAME_FLAGS[:2]).start()
    load(net, "site-2", PATIENTS)
    return net


def client(net: Federation, token: str | None = None) -> tamsin.Client:
    return tamsin.Client(net.url("site-1"), token=token or net.token("site-1"), ca=net.folder / "ca.pem")


def command(*arguments: object) -> tuple[int, str]:
    done = subprocess.run([TAMSIN, *map(str, arguments)], capture_output=True, text=True, check=False)
    return done.returncode, done.stdout + done.stderr


def saved(folder: Path, ids: list[str]) -> Path:
    file = folder / "list.csv"
    file.write_text("\n".join(["patient_id", *ids]))
    return file


def still_held(net: Federation) -> int:
    return client(net).reach(PATIENTS).held


def trouble(net: Federation) -> str:
    return client(net).status()["trouble"] or ""


def review_registry(page: Page, ids: list[str]) -> None:
    press(page, "link", "Registries")
    page.get_by_label("Registry's name").fill(NAME)
    file = {"name": "list.csv", "mimeType": "text/csv", "buffer": "\n".join(ids).encode()}
    page.get_by_label("Its whole list").set_input_files(file)
    press(page, "button", "Review")
    expect(region(page, "How the list differs")).to_be_visible()


@pytest.mark.parametrize(
    ("spoil", "cause"),
    [
        (lambda id: id.lstrip("0"), "have lost their leading zeros"),
        (lambda id: f"{id[:3]}-{id[3:6]}-{id[6:]}", "are written in groups, with"),
        (lambda id: f"X{id}", "The likely causes are"),
    ],
)
def test_a_list_that_matches_nobody_is_trouble_until_one_does(
    net: Federation, tmp_path: Path, spoil: Callable[[str], str], cause: str
) -> None:
    site, file = net.folder / "site-1", saved(tmp_path, [spoil(id) for id in PATIENTS[:8]])
    for door in ["registry", "send", site, NAME, file, "--first"], ["erase", site, "--file", file]:
        for flags, expected in (["--dry-run"], 0), ([], 4):
            code, said = command(*door, *flags)
            assert (code, cause in said, "Held by a hospital: 0 of the 8" in said) == (
                expected,
                True,
                True,
            ), said
    assert command("erase", site, "--file", file, "--wait", "accepted")[0] == 4
    assert command("erase", site, "--file", file, "--allow-unmatched")[0] == 0
    assert command("erase", site, "one-stranger")[0] == 0
    net.lose_disk("site-1")
    net.start("site-1")
    eventually(lambda: cause in trouble(net))
    with pytest.raises(tamsin.ListUnmatched, match=cause):
        client(net).registry(NAME).send(file)
    with pytest.warns(UserWarning, match="no hospital held any of these 2 ids"):
        client(net).erase(STRANGERS[:2])

    code, said = command("erase", site, *PATIENTS[100:120], "--wait", "accepted")
    assert (code, "That is 20 of the 1000 patients of St Mary's (site-2), or 2%." in said) == (0, True), said
    assert "Held by a hospital: 8 of the 8" in run(
        "registry", "send", site, NAME, saved(tmp_path, PATIENTS[:8])
    )
    eventually(lambda: not trouble(net))


def test_approving_a_list_that_matches_nobody_says_so(net: Federation, tmp_path: Path) -> None:
    request = {"patient_ids": [id.lstrip("0") for id in PATIENTS[:8]], "draft_only": True}
    client(net).erase(STRANGERS[:1])
    draft = net.call("site-1", "/v1/erasures", json=request).json()["draft"]
    (tmp_path / "token").write_text(token_of(net, "bob"))
    code, said = command("drafts", "approve", net.folder / "site-1", draft, "--token-file", tmp_path / "token")
    assert (code, "8 of 8 NOT FOUND" in said, "erases nobody's records" in said) == (4, True, True), said


@pytest.mark.parametrize("is_cancelled", [True, False])
def test_a_list_whose_patients_were_loaded_while_it_waited_has_the_reach_of_its_erasures(
    net: Federation, is_cancelled: bool
) -> None:
    request = {"patient_ids": STRANGERS[:40], "draft_only": True, "with_reach": True}
    bob = client(net, token_of(net, "bob"))
    problem = eventually(lambda: (it := net.call("site-1", "/v1/erasures", json=request).json()).get("draft") and it)
    load(net, "site-2", STRANGERS[:40])
    if is_cancelled:
        bob.cancel_draft(problem["draft"])
        problem = net.call("site-1", "/v1/erasures", json=request).json()
    bob.approve_draft(problem["draft"])
    reach = net.persist("site-1", f"/v1/erasure-lists/{problem['list']}")["reach"]
    assert (reach["held"], reach.get("trouble"), [share["erased"] for share in reach["shares"]]) == (40, None, [40])


@pytest.mark.parametrize("sound_newcomers", [0, 30])
def test_misspelt_ids_among_sound_ones_are_trouble_every_night_until_they_are_mended(
    net: Federation, sound_newcomers: int
) -> None:
    registry, sound = client(net).registry(NAME), PATIENTS[: 2 + sound_newcomers]
    registry.send(PATIENTS[:2], first=True)
    for _ in range(2):
        with pytest.raises(tamsin.ListUnmatched, match="at least 60 ids .* lost their leading zeros"):
            registry.send([*sound, *(id.lstrip("0") for id in PATIENTS[100:160])])
    assert "leading zeros" in trouble(net)
    assert registry.send([*sound, *PATIENTS[100:160]]).reach.held == 60
    assert not trouble(net)


def test_a_mended_list_is_no_wrong_file_but_one_that_drops_real_patients_still_is(net: Federation) -> None:
    registry = client(net).registry(NAME)
    with pytest.raises(tamsin.ListUnmatched):
        registry.send([*PATIENTS[:30], *(id.lstrip("0") for id in PATIENTS[100:160])], first=True)
    assert registry.send(PATIENTS[100:160], dry_run=True).needs_replace
    assert not registry.send([*PATIENTS[:30], *PATIENTS[100:160]], dry_run=True).needs_replace


def test_a_missing_heading_is_named_as_the_cause(federation: Make) -> None:
    net = federation(1, "--ids", "local").start()
    run("systems", "declare", net.folder / "site-1", "national")
    load(net, "site-1", ["A-1", "A-2"])
    site = client(net)
    site.link([[f"A-{n}", f"national|{PATIENTS[n]}"] for n in (1, 2)])
    with pytest.raises(tamsin.ListUnmatched, match="lacks the heading `national`"):
        site.registry(NAME).send(PATIENTS[:3], first=True)
    right = "\n".join(["national", *PATIENTS[:3]]).encode()
    assert [site.registry(NAME).send(right).reach.held for _ in range(2)] == [2, 0]


def test_a_week_whose_new_ids_are_unknown_is_ordinary_and_so_is_a_checked_list(net: Federation) -> None:
    site = client(net)
    site.registry(NAME).send([*STRANGERS[:5], PATIENTS[0]], first=True)
    for dry_run in True, False:
        assert (
            site.registry(NAME).send([*STRANGERS[:8], PATIENTS[0]], dry_run=dry_run).reach
            == tamsin.ListReach()
        )
    site.registry("other").send(STRANGERS[:8], first=True, allow_unmatched=True)
    assert [one.get("trouble") for one in site.registries()] == [None, None]


def test_a_list_of_much_of_a_hospital_waits_until_it_is_reviewed(net: Federation, tmp_path: Path) -> None:
    send = ["registry", "send", net.folder / "site-1", NAME, tmp_path / "list.csv", "--first"]
    # The second night's list has a few more, who are no large share by themselves.
    for patients in PATIENTS[50:], PATIENTS[47:]:
        saved(tmp_path, patients)
        code, said = command(*send)
        assert (code, SHARE in said, still_held(net)) == (4, True, 1_000), said
    net.lose_disk("site-1")
    net.start("site-1")
    eventually(lambda: SHARE in trouble(net))
    drafts = [draft["id"] for draft in client(net).drafts()]
    assert f"That is {SHARE}." in run("drafts", "show", net.folder / "site-1", drafts[0])
    with pytest.raises(tamsin.TamsinError):
        client(net).approve_draft(drafts[0])
    client(net).cancel_drafts(drafts)
    eventually(lambda: not trouble(net))

    saved(tmp_path, PATIENTS[50:])
    shown = run(*send, "--dry-run")
    assert f"That is {SHARE}." in shown
    run(*send, "--review", shown.split("--review ")[1].split("`")[0])
    assert (still_held(net), trouble(net)) == (50, "")


def test_the_share_counts_all_parts_of_a_list_and_all_linked_charts(net: Federation) -> None:
    site, numbers = client(net), [f"N-{id}" for id in PATIENTS[:300]]
    site.link(list(zip(numbers, PATIENTS, strict=False)))
    whole = [*numbers, *STRANGERS, *PATIENTS[200:600]]
    assert site.reach(whole[:300]).shares == [tamsin.HospitalShare("St Mary's (site-2)", 300, 1_000)]
    with pytest.raises(tamsin.ApprovalRequired, match="600 of the 1000") as waiting:
        site.registry(NAME).send(whole, first=True)
    assert (len(waiting.value.drafts), still_held(net)) == (2, 1_000)
    client(net, token_of(net, "ann")).approve_drafts(waiting.value.drafts)
    assert (still_held(net), trouble(net)) == (400, "")


def test_a_preview_warns_of_a_share_that_is_large_only_over_all_its_parts(
    net: Federation, tmp_path: Path
) -> None:
    whole = [*PATIENTS[:300], *STRANGERS[:49_700], *PATIENTS[300:600]]
    shown = run("erase", net.folder / "site-1", "--file", saved(tmp_path, whole), "--dry-run")
    assert (client(net).reach(whole).is_large, "over a quarter of a hospital" in shown[-500:]) == (True, True)


def test_the_share_counts_the_charts_that_carry_a_listed_number(net: Federation) -> None:
    charts = [{"id": id, "numbers": [f"N-{id}"], "birth_date": "1950-03-04"} for id in PATIENTS[:600]]
    net.persist("site-2", "/v1/charts", json={"charts": charts})
    registry, numbers = client(net).registry(NAME), [f"N-{id}" for id in PATIENTS[:600]]
    for _ in range(2):
        registry.send(numbers[:10], first=True)
    with pytest.raises(tamsin.ApprovalRequired, match="590 of the 990"):
        registry.send(numbers)
    assert still_held(net) == 990


def test_a_review_that_showed_a_small_share_does_not_cover_a_large_one(net: Federation) -> None:
    registry, later = client(net).registry(NAME), STRANGERS[:600]
    shown = registry.send([PATIENTS[0], *later], first=True, dry_run=True)
    assert (shown.reach.held, shown.reach.shares, shown.reach.other_percent_max) == (1, [], 1)
    load(net, "site-2", later)
    with pytest.raises(tamsin.ApprovalRequired, match="601 of the 1600"):
        registry.send([PATIENTS[0], *later], first=True, review=shown.review)


def test_the_console_says_that_a_list_matches_nobody(net: Federation, page: Page) -> None:
    spoilt = [id.lstrip("0") for id in PATIENTS[:8]]
    sign_in(page, net, token_of(net, "ann"))
    review(page, spoilt)
    expect(region(page, "This list matches nobody")).to_contain_text("lost their leading zeros")
    review_registry(page, spoilt)
    expect(tile(page, "Held")).to_have_text("0")
    expect(region(page, "This list matches nobody")).to_contain_text("lost their leading zeros")
    shoot(page, "registry-unmatched")
    press(page, "button", "Erase 8 ids that nobody holds")
    expect(page.get_by_text("the list was not taken")).to_be_visible()
    assert client(net).registries() == []

    with pytest.raises(tamsin.ListUnmatched):
        client(net).registry(NAME).send(spoilt, first=True)
    expect(region(page, "Registries")).to_contain_text("Trouble")
    review_registry(page, spoilt)
    page.get_by_label("I have checked the ids").check()
    press(page, "button", "Take the list")
    expect(region(page, "The list was taken")).to_be_visible()
    expect(region(page, "Registries")).not_to_contain_text("Trouble")


def test_the_console_shows_each_hospitals_share_to_the_sender_and_the_approver(
    net: Federation, page: Page
) -> None:
    def expect_share() -> None:
        expect(region(page, "This list may erase much of a hospital")).to_be_visible()
        cells = region(page, "Each hospital's share").get_by_role("cell")
        expect(cells).to_have_text(["St Mary's (site-2)", "950", "1,000", "95%"])

    with pytest.raises(tamsin.ApprovalRequired):
        client(net).registry(NAME).send(PATIENTS[50:], first=True)
    sign_in(page, net, token_of(net, "ann"))
    review(page, PATIENTS[50:])
    expect_share()
    press(page, "link", "Drafts")
    expect(region(page, "A list of 950 patients")).to_contain_text(SHARE)
    press(page, "button", "Approve…")
    expect_share()
    expect(fact(page.get_by_role("dialog"), "Held")).to_have_text("950 of 950")
    shoot(page, "draft-of-a-large-share")
    press(page, "button", "Close")
    press(page, "button", "Cancel draft…")
    press(page, "button", "Cancel the draft")
    expect(page.get_by_text("The draft is cancelled")).to_be_visible()

    review_registry(page, PATIENTS[50:])
    expect_share()
    shoot(page, "registry-large-share")
    press(page, "button", "Erase 950 patients")
    expect(region(page, "The list was taken")).to_contain_text("950 of the 950 new ids")
    assert still_held(net) == 50


def test_a_departure_that_nobody_held_is_not_offered_as_erased(net: Federation, page: Page) -> None:
    registry = client(net).registry(NAME)
    registry.send([*PATIENTS[:2], *STRANGERS[:2]], first=True)
    registry.send(PATIENTS[:1])
    assert sorted(one.never_held for one in registry.departures()) == [False, True, True]
    assert run("registry", "departures", net.folder / "site-1", NAME).count("held by nobody") == 2
    sign_in(page, net, token_of(net, "ann"))
    press(page, "link", "Registries 3")
    press(page, "button", "Show 3 patients")
    unheld = page.get_by_role("row", name="Nobody held this identifier")
    expect(unheld.get_by_role("button", name="Keep")).to_have_text(["Keep blocked"] * 2)
    shoot(page, "registry-departures-unheld")
    press(page, "button", "Keep 1 of 3 erased")
    press(page, "button", "Keep all 2 blocked")
    expect(page.get_by_role("dialog")).to_contain_text("Nobody waits for a decision")


def test_a_review_says_that_a_list_will_wait_for_a_second_person_and_then_it_does(
    federation: Make, page: Page
) -> None:
    net = federation(1)
    with open(net.folder / "site-1/site.toml", "a") as settings:
        settings.write("\n[approval]\nabove = 3\n")
    load(net.start(), "site-1", PATIENTS[:5])
    sign_in(page, net, token_of(net, "ann"))
    review_registry(page, PATIENTS[:5])
    expect(page.get_by_role("button", name="Erase")).to_have_count(0)
    shoot(page, "registry-needs-approval")
    # Those whom a colleague has asked for no longer count against the limit.
    client(net).erase(PATIENTS[:3])
    press(page, "button", "Send 5 patients for approval")
    expect(region(page, "Some patients are not being erased yet")).to_be_visible()
    assert still_held(net) == 2
