"""The rules of this release also hold for the ids, dates and losses that earlier releases stored.

Each function in `PASTS` wrote the archive of its name in `earlier/`. To make one again, run
`TAMSIN=THAT_PROGRAM python tests/test_earlier_records.py NAME`.
"""

import contextlib
import itertools
import shutil
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from archives import Unpacked, pack
from federation import Federation, eventually
from federation import tamsin as command

import tamsin

Upgrade = Callable[[str], Federation]
HEADER = "patient_id,encounter_id,hour,HR,SepsisLabel,admission_date\n"
PATIENTS = [f"p{n}" for n in range(50)]
PADDED, MISTYPED, RIGHT = "V-7781    ", "2002-03-01", "2022-03-01"
ODD_CAPITALS = ["InpatientStay-7781", "eXqTbWmZaKpLrVn-7782"]


def rows(patient: str, hours: list[int], encounter: str = "1", pulse: int = 80, date: str = "") -> str:
    return "".join(f"{patient},{encounter},{hour},{pulse},0,{date}\n" for hour in hours)


def send(net: Federation, table: str, route: str = "/v1/records", site: str = "site-1") -> dict:
    """Earlier releases have no column of dates, so it is sent only if it is used."""
    table = HEADER + table
    if all(line.endswith(",") for line in table.splitlines()[1:]):
        table = "".join(line.rpartition(",")[0] + "\n" for line in table.splitlines())
    return net.persist(site, route, data=table, headers={"Content-Type": "text/csv"})


def status(net: Federation, site: str = "site-1") -> dict:
    net.settle()
    return net.persist(site, "/v1/status")


def lose_records(net: Federation, folder: str = "data") -> None:
    net.kill("site-1")
    shutil.rmtree(net.folder / "site-1" / folder)
    net.start("site-1")
    eventually(lambda: net.persist("site-1", "/v1/status")["records_missing"])


def allow_for_padding(net: Federation, site: str) -> None:
    net.kill(site)
    settings = net.folder / site / "site.toml"
    others = [line for line in settings.read_text().splitlines() if not line.startswith("padded_id_width")]
    settings.write_text("\n".join(["padded_id_width = 20", *others]))
    net.start(site).settle()


def rewritten_number(net: Federation) -> None:
    send(net, rows("412345", [1, 2]) + rows("500001", [1, 2]))
    send(net, rows("412345.0", [1, 2, 3]) + rows("500002", [1, 2]), site="site-2")


def linked_numbers(net: Federation) -> None:
    send(net, rows("412345.0", [1]) + rows("412346.0", [1]) + rows("500001", [1]))
    net.persist("site-1", "/v1/links", json={"links": [["412345", "900001"]]})
    net.erase("site-1", ["412346"], "complete")


def open_erasure(net: Federation) -> None:
    send(net, rows("412345.0", [1]) + rows("500002", [1]), site="site-2")
    send(net, rows("412345", [1]), site="site-3")
    net.settle()
    net.kill("site-3")
    net.erase("site-1", ["412345"], "fenced")


def waiting_list(net: Federation) -> None:
    send(net, rows("412345.0", [1]) + rows("500001", [1]))
    net.kill("site-1")
    with open(net.folder / "site-1/site.toml", "a") as settings:
        settings.write('\n[approval]\nabove = 0\nwithin = "24h"\n')
    net.start("site-1").settle()
    assert net.call("site-1", "/v1/erasures", json={"patient_ids": ["412345"]}).status_code == 409


def duplicated_stay(net: Federation) -> None:
    send(net, rows("wrong", [1, 2], "V-7781") + rows("right", [1, 2], "V-7781") + rows("other", [1, 2]))


def loss_made_good(net: Federation) -> None:
    def send_all(pulse: int) -> None:
        send(net, "".join(rows(patient, [1, 2]) + rows(patient, [3], pulse=pulse) for patient in PATIENTS))

    send_all(80)
    lose_records(net)
    send_all(80)
    send_all(90)


def write_off(net: Federation) -> None:
    """Leaves a backup with an hour that was written off, and without a later one."""
    send(net, rows("anna", [1, 2]))
    net.kill("site-1")
    shutil.copytree(net.folder / "site-1/data", net.folder / "backup")
    net.start("site-1")
    lose_records(net)
    send(net, rows("anna", [1]))
    net.persist("site-1", "/v1/records/write-off", json={"all": True})
    send(net, rows("anna", [3]))


def padded_stay(net: Federation) -> None:
    send(net, rows("anna", [1, 2], PADDED))


def erased_odd_capitals(net: Federation) -> None:
    send(net, "".join(rows("anna", [1], stay) for stay in [*ODD_CAPITALS, "V-1"]))
    for stay in ODD_CAPITALS:
        command("erase", net.folder / "site-1", "anna", "--stay", stay, "--yes")


def dates(net: Federation) -> None:
    send(net, rows("twice", [1], "V-7781", date=MISTYPED))
    send(net, rows("twice", [1], PADDED, date=MISTYPED))
    send(net, rows("corrected", [1], date=RIGHT))
    send(net, rows("corrected", [1], date=MISTYPED))
    send(net, rows("stated", [1], date=RIGHT), "/v1/records?as_of=2023-01-01T00:00:00Z")
    send(net, rows("anna", [1, 2], "V-7790    "), "/v1/stays")


def untried_spellings(net: Federation) -> None:
    send(net, "".join(rows(patient, [1]) for patient in ["\tMRN-1 ", "412345.0", "MRN-2"]))


def dated_hours(net: Federation) -> None:
    with_time = "/v1/records?as_of=2023-01-01T00:00:00Z"
    send(net, rows("dated", [1], "V-dated") + rows("repeated", [1], "V-repeated"), with_time)
    send(net, "".join(rows(name, [1], f"V-{name}") for name in ["repeated", "undated", "corrected"]))
    send(net, rows("corrected", [1], "V-corrected", 85))
    net.kill("site-1")
    send(net.start("site-1"), rows("corrected", [1], "V-corrected", 85))


PASTS = {
    "9c4fe45-untried-spellings": untried_spellings,
    "58204880-dated-hours": dated_hours,
    "6881317d-rewritten-number": rewritten_number,
    "6881317d-loss-made-good": loss_made_good,
    "d5d8d780-padded-stay": padded_stay,
    "d5d8d780-dates": dates,
    "d5d8d780-write-off": write_off,
    "6881317d-linked-numbers": linked_numbers,
    "d5d8d780-duplicated-stay": duplicated_stay,
    "6881317d-open-erasure": open_erasure,
    "6881317d-waiting-list": waiting_list,
    "d5d8d780-erased-odd-capitals": erased_odd_capitals,
}


@pytest.fixture
def upgrade(tmp_path: Path) -> Iterator[Upgrade]:
    nets: list[Federation] = []

    def start(name: str) -> Federation:
        nets.append(Unpacked(tmp_path / name, name))
        nets[-1].start().settle()
        return nets[-1]

    yield start
    for net in nets:
        net.close()


def test_an_erasure_reaches_a_number_that_a_program_had_rewritten(upgrade: Upgrade) -> None:
    net = upgrade("6881317d-rewritten-number")
    net.erase("site-1", ["412345"], "complete")
    assert [status(net, site)["records"] for site in net.sites] == [2, 2]


def test_erasing_a_rewritten_number_as_written_spares_the_real_one(upgrade: Upgrade) -> None:
    net = upgrade("6881317d-rewritten-number")
    send(net, rows("412345", [1, 2, 3]), site="site-2")
    net.erase("site-2", ["412345.0"], "complete")
    net.persist("site-1", "/v1/erasures/preview", json={"patient_ids": ["412345"]})
    assert [status(net, site)["records"] for site in net.sites] == [4, 5]
    assert not net.persist("site-1", "/v1/drafts")["drafts"]


def test_an_erasure_reaches_the_rewritten_number_of_a_linked_id(upgrade: Upgrade) -> None:
    net = upgrade("6881317d-rewritten-number")
    net.persist("site-1", "/v1/links", json={"links": [["412345", "900001"]]})
    net.erase("site-1", ["900001"], "complete")
    assert [status(net, site)["records"] for site in net.sites] == [2, 2]


def test_a_draft_of_a_rewritten_number_does_not_gain_the_real_one(upgrade: Upgrade) -> None:
    net = upgrade("6881317d-rewritten-number")
    token = command("token", "create", net.folder / "site-2", "second", "--role", "erase").strip()
    send(net, rows("412345", [1, 2, 3]), site="site-2")
    request = {"patient_ids": ["412345.0"], "draft_only": True}
    draft = "/v1/drafts/" + eventually(lambda: net.call("site-2", "/v1/erasures", json=request).json().get("draft"))
    net.persist("site-1", "/v1/links", json={"links": [["412345", "900001"]]})
    net.kill("site-2")
    net.start("site-2").settle()

    def approve() -> int:
        path = f"{draft}/approve?wait=complete&review={net.persist('site-2', draft)['review']}"
        return net.call("site-2", path, json={}, headers={"Authorization": f"Bearer {token}"}).status_code

    assert approve() == 422
    net.persist("site-1", "/v1/links/withdraw", json={"links": [["412345", "412345.0"]]})
    assert approve() == 202
    assert [status(net, site)["records"] for site in net.sites] == [4, 5]


def test_a_rewritten_number_that_is_linked_does_not_take_the_real_one_along(upgrade: Upgrade) -> None:
    net = upgrade("6881317d-rewritten-number")
    net.persist("site-1", "/v1/links", json={"links": [["412345", "900001"]]})
    for route in ["/v1/erasures/preview", "/v1/erasures"]:
        refusal = net.call("site-2", route, json={"patient_ids": ["412345.0"]})
        assert refusal.status_code == 422 and "withdraw" in refusal.text
    net.persist("site-2", "/v1/links/withdraw", json={"links": [["412345", "412345.0"]]})
    net.erase("site-2", ["412345.0"], "complete")
    assert [status(net, site)["records"] for site in net.sites] == [4, 2]


def test_the_next_index_and_load_mend_a_link_and_an_erasure_from_before_the_upgrade(upgrade: Upgrade) -> None:
    net = upgrade("6881317d-linked-numbers")
    assert send(net, rows("412346", [1]))["suppressed"] == 1
    eventually(lambda: status(net)["records"] == 2)
    net.persist("site-1", "/v1/links", json={"links": [["412345", "900001"]]})
    net.erase("site-1", ["900001"], "complete")
    assert status(net)["records"] == 1


def unsure_sites(net: Federation, patient: str) -> list[str]:
    """Erases a patient, and returns the hospitals that are named as unsure."""
    net.settle()
    return named_as_unsure(net, *net.erase("site-1", [patient], "complete"))


def named_as_unsure(net: Federation, erasure: str) -> list[str]:
    """The hospitals that both the status and the certificate name, once the erasure is complete."""
    eventually(lambda: net.persist("site-1", f"/v1/erasures/{erasure}")["state"] == "complete")
    named = net.persist("site-1", f"/v1/erasures/{erasure}").get("unsure_sites", [])
    certificate = net.persist("site-1", f"/v1/erasures/{erasure}/certificate")
    assert certificate["content"]["summary"].get("unsure_sites", []) == named
    return named


def test_a_hospital_is_unsure_until_the_patients_whom_no_id_explains_are_gone(upgrade: Upgrade) -> None:
    net = upgrade("9c4fe45-untried-spellings")
    send(net, rows("MRN-2", [1]))
    net.kill("site-1")
    assert status(net.start("site-1"))["patients_unexplained"] == 2
    assert unsure_sites(net, "MRN-1") == ["site-1"]
    lose_records(net, "data/records")
    send(net, rows("MRN-2", [1]))
    assert unsure_sites(net, "MRN-3") == ["site-1"]
    with pytest.raises(AssertionError, match="missing records"):
        leave_out_others(net, "MRN-2")
    net.persist("site-1", "/v1/records/write-off", json={"all": True})
    assert unsure_sites(net, "MRN-4") == [] and status(net)["records"] == 1
    assert unsure_sites(net, "MRN-1") == ["site-1"], "a completion never changes"


def test_a_removed_hospital_is_unsure_only_while_it_holds_unexplained_patients(upgrade: Upgrade) -> None:
    net = upgrade("6881317d-rewritten-number")
    data, backup = net.folder / "site-2/data", net.folder.parent / "backup"
    allow_for_padding(net, "site-2")
    command("remove", net.folder / "site-1", "site-2", "--yes")
    net.sites.remove("site-2")
    strangers = (f"stranger-{number}" for number in itertools.count())
    assert unsure_sites(net, next(strangers)) == ["site-2"]
    net.kill("site-2")
    data.rename(backup)
    net.start("site-2")
    eventually(lambda: unsure_sites(net, next(strangers)) == [])
    net.kill("site-2")
    shutil.rmtree(data)
    backup.rename(data)
    net.start("site-2")
    eventually(lambda: unsure_sites(net, next(strangers)) == ["site-2"])


def test_a_link_from_before_the_upgrade_leaves_a_hospital_unsure(upgrade: Upgrade) -> None:
    net = upgrade("6881317d-linked-numbers")
    assert unsure_sites(net, "900001") == ["site-1"]
    # That release did not record whether the link was a feed's, so its other end waits in a draft.
    for draft in net.persist("site-1", "/v1/drafts?review=true")["drafts"]:
        net.persist("site-1", f"/v1/drafts/{draft['id']}/approve?review={draft['review']}", json={})
    send(net, rows("412345", [1]) + rows("412346", [1]) + rows("500001", [1]))
    eventually(lambda: status(net)["records"] == 1)
    assert unsure_sites(net, "500001") == []


def test_an_erasure_that_was_open_during_the_upgrade_leaves_a_hospital_unsure(tmp_path: Path) -> None:
    with contextlib.closing(Unpacked(tmp_path / "net", "6881317d-open-erasure")) as net:
        net.start().settle()
        (erasure,) = net.persist("site-1", "/v1/erasures")["erasures"]
        assert named_as_unsure(net, erasure["id"]) == ["site-2"]


def test_only_a_list_from_before_the_upgrade_leaves_a_hospital_unsure(upgrade: Upgrade) -> None:
    net = upgrade("6881317d-waiting-list")
    token = command("token", "create", net.folder / "site-1", "second", "--role", "erase").strip()

    def unsure_after_approving(draft: str) -> list[str]:
        path, headers = f"/v1/drafts/{draft}/approve", {"Authorization": f"Bearer {token}"}
        (receipt,) = eventually(lambda: net.call("site-1", path, data="", headers=headers)).json()["erasures"]
        return named_as_unsure(net, receipt["id"])

    (earlier,) = net.persist("site-1", "/v1/drafts")["drafts"]
    later = net.call("site-1", "/v1/erasures", json={"patient_ids": ["500001"]}).json()
    assert unsure_after_approving(later["draft"]) == []
    assert unsure_after_approving(earlier["id"]) == ["site-1"]


def test_a_stays_erasure_is_unsure_only_of_its_own_hospital(upgrade: Upgrade) -> None:
    net = upgrade("6881317d-rewritten-number")
    allow_for_padding(net, "site-2")
    for site, patient, unsure in [("site-1", "500001", []), ("site-2", "500002", ["site-2"])]:
        send(net, rows(patient, [1], "V-1"), site=site)
        stays = [{"patient_id": patient, "encounter_id": "V-1"}]
        (receipt,) = net.persist(site, "/v1/erasures/stays", json={"stays": stays})["erasures"]
        assert named_as_unsure(net, receipt["id"]) == unsure


@pytest.mark.parametrize("name", ["6881317d-loss-made-good", "d5d8d780-dates"])
def test_no_hospital_is_unsure_where_every_spelling_is_tried(upgrade: Upgrade, name: str) -> None:
    net = upgrade(name)
    net.persist("site-1", "/v1/links", json={"links": [["p1", "900001"]]})
    assert unsure_sites(net, "900001") == []


def test_a_stay_that_an_earlier_release_erased_stays_out_in_capitals(upgrade: Upgrade) -> None:
    net, (words, jumble) = upgrade("d5d8d780-erased-odd-capitals"), ODD_CAPITALS
    assert send(net, rows("anna", [1], words.upper()))["suppressed"] == 1
    command("erase", net.folder / "site-1", "anna", "--stay", jumble, "--yes")
    assert send(net, rows("anna", [1], jumble.upper()))["suppressed"] == 1
    assert send(net, rows("anna", [1], "INPATIENTSTAY-7783"))["stored"] == 1
    command("audit", net.folder / "site-1")


def test_asking_again_takes_an_earlier_erasure_of_a_stay_to_the_predecessor(tmp_path: Path) -> None:
    with contextlib.closing(Unpacked(tmp_path / "net", "d5d8d780-successor-erased-stay")) as net:
        net.start().launch("site-3")
        net.settle("site-2")
        assert net.persist("site-1", "/v1/status")["records"] == 2
        (earlier,) = net.persist("site-2", "/v1/erasures")["erasures"]
        assert (earlier["state"], earlier["unsure_sites"]) == ("complete", ["site-1"])
        request = ["erase", net.folder / "site-3", "anna", "--stay", "V-7781", "--yes"]
        command(*request)
        eventually(lambda: net.persist("site-1", "/v1/status")["records"] == 1)
        command(*request, "--certificates", tmp_path / "proofs")
        (certificate,) = (tmp_path / "proofs").iterdir()
        assert "site-1" in command("verify", certificate, "--trust", net.folder / "trust.json", "--strict")
        assert not net.persist("site-1", "/v1/status")["records_missing"]
        for site in ["site-1", "site-3"]:
            command("audit", net.folder / site)


def test_a_stay_that_was_stored_under_two_patients_gets_a_draft(upgrade: Upgrade) -> None:
    net = upgrade("d5d8d780-duplicated-stay")
    net.erase("site-1", ["right"], "complete")
    net.persist("site-1", "/v1/audit-trail/latest")
    (draft,) = eventually(lambda: net.persist("site-1", "/v1/drafts")["drafts"])
    tamsin.Client.from_cluster(net.folder).approve_draft(draft["id"])
    eventually(lambda: status(net)["records"] == 2)


def restore_data(net: Federation, backup: Path) -> dict:
    net.kill("site-1")
    shutil.rmtree(net.folder / "site-1/data")
    shutil.copytree(backup, net.folder / "site-1/data")
    return status(net.start("site-1"))


def test_an_hour_that_an_earlier_release_wrote_off_stays_out_of_the_model(upgrade: Upgrade) -> None:
    net = upgrade("d5d8d780-write-off")
    confirmed = status(net)["model_version"]
    restored = restore_data(net, net.folder / "backup")
    assert (restored["records"], restored["rows_trained"], restored["records_missing"]) == (0, 0, True)
    net.kill("site-1")
    assert status(net.start("site-1"))["records"] == 0
    send(net, rows("anna", [1, 3]))
    assert status(net)["model_version"] == confirmed
    command("audit", net.folder / "site-1")


def test_an_earlier_releases_copy_is_trained_on_where_it_lacks_nothing(upgrade: Upgrade, tmp_path: Path) -> None:
    net = upgrade("d5d8d780-duplicated-stay")
    net.kill("site-1")
    shutil.copytree(net.folder / "site-1/data", tmp_path / "backup")
    send(net.start("site-1"), rows("right", [1, 2], "V-7781") + rows("other", [3]))
    confirmed = status(net)["model_version"]
    assert restore_data(net, tmp_path / "backup")["records"] == 4
    send(net, rows("other", [3]))
    assert (status(net)["model_version"], status(net)["records_missing"]) == (confirmed, False)


def test_the_hours_that_an_earlier_release_was_sent_with_a_time_need_one(upgrade: Upgrade) -> None:
    net = upgrade("58204880-dated-hours")
    assert (status(net)["records"], status(net)["records_missing"]) == (4, False)
    for patient in ["dated", "repeated"]:
        assert send(net, rows(patient, [1], f"V-{patient}", 185)).get("stays_needing_as_of") == [1]
    for patient in ["undated", "corrected"]:
        assert send(net, rows(patient, [1], f"V-{patient}", 86))["stored"] == 1


def test_unique_encounter_ids_cover_the_stays_of_an_earlier_release(upgrade: Upgrade) -> None:
    net = upgrade("58204880-dated-hours")
    net.kill("site-1")
    settings = net.folder / "site-1/site.toml"
    settings.write_text("unique_encounter_ids = true\n" + settings.read_text())
    reply = send(net.start("site-1"), rows("dated", [2], "V-dated") + rows("anna", [1], "V-undated"))
    assert (reply["stored"], reply["under_another_patient"]) == (1, [2])


def leave_out_others(net: Federation, *patients: str) -> str:
    index = net.folder.parent / "everyone.txt"
    index.write_text("".join(f"{patient}\n" for patient in patients))
    return command("missing", net.folder / "site-1", "--file", index, "--leave-out-others")


def test_records_that_no_id_explains_leave_the_model_once_everyone_is_named(
    upgrade: Upgrade, tmp_path: Path
) -> None:
    net, twin = upgrade("9c4fe45-untried-spellings"), Unpacked(tmp_path / "twin", "9c4fe45-untried-spellings")
    with contextlib.closing(twin):
        twin.start().settle()
        twin.erase("site-1", ["\tMRN-1 ", "412345.0"], "complete")
        without_them = status(twin)["model_version"]
    net.kill("site-1")
    shutil.copytree(net.folder / "site-1/data", tmp_path / "backup")
    net.start("site-1").settle()
    net.persist("site-1", "/v1/links", json={"links": [["412345", "900001"]]})
    net.erase("site-1", ["MRN-1", "900001"], "complete")
    assert status(net)["records"] == 2

    assert "1 others" in leave_out_others(net, "MRN-1", "MRN-2", "412345")
    net.kill("site-1")
    for now in [status(net.start("site-1")), restore_data(net, tmp_path / "backup")]:
        assert (now["records"], now["model_version"], now["records_missing"]) == (1, without_them, False)
    assert unsure_sites(net, "MRN-3") == ["site-1"], "the records are still on its disk"
    command("audit", net.folder / "site-1")


@pytest.mark.parametrize("way", ["list", "load"])
def test_a_patient_whom_the_list_lacked_returns_to_the_model(upgrade: Upgrade, tmp_path: Path, way: str) -> None:
    net = upgrade("6881317d-loss-made-good")
    before = status(net)["model_version"]
    with pytest.raises(AssertionError, match="holds none of these"):
        leave_out_others(net, "a-number-of-another-system")
    leave_out_others(net, *PATIENTS[1:])
    assert (status(net)["records"], status(net)["patients_unexplained"]) == (3 * 49, 1)
    net.kill("site-1")
    shutil.copytree(net.folder / "site-1/data", tmp_path / "backup")
    net.start("site-1").settle()
    if way == "list":
        leave_out_others(net, *PATIENTS)
    else:
        assert send(net, rows(PATIENTS[0], [1], "e1", 81))["unchanged"] == 1
    for now in [status(net), restore_data(net, tmp_path / "backup")]:
        assert (now["model_version"], now["records_missing"]) == (before, False)


def test_a_loss_that_was_made_good_does_not_return(upgrade: Upgrade) -> None:
    assert not status(upgrade("6881317d-loss-made-good"))["records_missing"]


@pytest.mark.parametrize("pieces", [1, 4])
def test_a_padded_feed_ends_the_alarm_over_stays_of_both_releases(upgrade: Upgrade, pieces: int) -> None:
    net, table = (
        upgrade("d5d8d780-padded-stay"),
        rows("anna", [1, 2], PADDED) + rows("anna", [1, 2], "V-7790 "),
    )
    send(net, table)
    lose_records(net)
    for piece in [table] if pieces == 1 else table.splitlines(keepends=True):
        assert status(net)["records_missing"]
        send(net, piece)
    assert (status(net)["records_missing"], status(net)["records"]) == (False, 4)


def test_earlier_dates_and_padded_stays_are_guarded(upgrade: Upgrade) -> None:
    net = upgrade("d5d8d780-dates")
    assert send(net, rows("corrected", [1], date=RIGHT))["stays_left_out"] == [1]
    assert send(net, rows("stated", [1], date=MISTYPED))["stays_left_out"] == [1]
    assert send(net, rows("bob", [1, 2], "V-7790    "), "/v1/stays")["under_another_patient"] == [1]
    assert not send(net, rows("anna", [1, 2, 3], "V-7790    "), "/v1/stays").get("refused")

    def due() -> int:
        return net.persist("site-1", "/v1/retention/preview", json={"years": 20})["stays"]

    before = due()
    send(net, rows("twice", [1], PADDED, date=RIGHT))
    assert due() == before - 2, "a corrected date counts for both spellings of the stay"


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        write_past = PASTS[sys.argv[1]]
        sites = {rewritten_number: 2, open_erasure: 3}.get(write_past, 1)
        old = Federation(Path(scratch) / "net", sites, "--shards", 1, "--slices", 1)
        try:
            write_past(old.start())
            old.settle()
        finally:
            old.close()
        pack(old.folder, sys.argv[1])
