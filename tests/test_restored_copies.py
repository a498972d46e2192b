"""Corrections, labels and removals outlast backups and mirrors that come back."""

import shutil
import struct
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from federation import Federation, eventually, tamsin

HEADER = "patient_id,encounter_id,hour,HR,SepsisLabel\n"
WRONG, RIGHT, SECOND_HOUR = "p,e,1,250,0\n", "p,e,1,85,0\n", "p,e,2,90,0\n"
TABLE, WHOLE, REPLACE = "/v1/records", "/v1/stays", "/v1/stays?replace=true"
DATA, LEDGER, MIRROR = "site-1/data", "hub-1/data", "mirror"


class Hospital:
    """A federation of one site, whose mirror lies in the federation's folder."""

    def __init__(self, net: Federation, backups: Path) -> None:
        self.net, self.backups = net, backups

    def post(self, route: str, rows: str) -> dict:
        return self.net.persist("site-1", route, data=HEADER + rows, headers={"Content-Type": "text/csv"})

    def has(self, rows: str) -> bool:
        return self.post(TABLE, rows)["unchanged"] == rows.count("\n")

    def is_missing(self) -> bool:
        self.net.settle()
        return self.net.persist("site-1", "/v1/status")["records_missing"]

    def model(self) -> str:
        self.net.settle()
        return self.net.persist("site-1", "/v1/status")["model_version"]

    def back_up(self, name: str) -> None:
        self.net.close()
        shutil.copytree(self.net.folder, self.backups / name)
        self.net.start().settle()

    def restore(self, name: str | None, *folders: str) -> None:
        """Reboots every node, with these folders from the backup of that name, or else empty."""
        self.net.close()
        self.put_back(name, *folders)
        self.net.start().settle()

    def recover_from(self, name: str, *folders: str) -> None:
        """As `restore`, but the site's machine stays up, and so notices that the ledger has gone back."""
        nodes = [folder.removesuffix("/data") for folder in folders]
        for node in nodes:
            self.net.kill(node)
        self.put_back(name, *folders)
        self.net.start(*nodes)
        eventually(lambda: "tamsin recover" in self.net.call("site-1", "/v1/status").text)
        tamsin("recover", self.net.folder)

    def put_back(self, name: str | None, *folders: str) -> None:
        # The hub keeps its stamp, as on a disk that is rolled back in place, and the mirror loses its log, as
        # under an earlier release. Either would expose the loss, and the alarm for every patient would then
        # hide what these tests ask of the records alone.
        stamp, kept = self.net.folder / LEDGER / "stamp", self.net.folder / "stamp"
        has_stamp = name and LEDGER in folders and stamp.exists() and stamp.rename(kept)
        for folder in folders:
            shutil.rmtree(self.net.folder / folder)
            if name:
                shutil.copytree(self.backups / name / folder, self.net.folder / folder)
        if has_stamp:
            kept.rename(stamp)
        shutil.rmtree(self.net.folder / MIRROR / "office/recovery-log", ignore_errors=True)


@pytest.fixture
def hospital(federation: Callable[..., Federation], tmp_path_factory: pytest.TempPathFactory) -> Hospital:
    net = federation(1, "--lease", "1s")
    settings = net.folder / "site-1/site.toml"
    settings.write_text(f'mirror = "{net.folder / MIRROR}"\n' + settings.read_text())
    net.start().settle()
    return Hospital(net, tmp_path_factory.mktemp("backups"))


@pytest.mark.parametrize("is_noticed", [False, True])
def test_a_whole_mirror_that_cannot_name_the_restored_backup_keeps_its_corrections(
    hospital: Hospital, is_noticed: bool
) -> None:
    hospital.post(TABLE, WRONG)
    hospital.back_up("old")
    hospital.post(TABLE, RIGHT)
    hospital.restore(None, DATA, MIRROR)
    hospital.post(TABLE, RIGHT)
    if is_noticed:
        hospital.recover_from("old", DATA, LEDGER)
    else:
        hospital.restore("old", DATA, LEDGER)
    assert hospital.is_missing() and hospital.has(RIGHT)


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_an_abandoned_ledger_of_a_higher_epoch_undoes_no_correction_unnoticed(
    hospital: Hospital, is_rebooted: bool
) -> None:
    hospital.back_up("first")
    hospital.post(TABLE, WRONG)
    hospital.recover_from("first", LEDGER)
    hospital.post(TABLE, WRONG)
    hospital.back_up("abandoned")
    hospital.restore("first", DATA, LEDGER, MIRROR)
    hospital.post(TABLE, RIGHT)
    hospital.net.settle()
    if is_rebooted:
        hospital.restore("abandoned", LEDGER, MIRROR)
        assert hospital.is_missing()
    else:
        for node in hospital.net.nodes:
            hospital.net.kill(node)
        hospital.put_back("abandoned", LEDGER, MIRROR)
        hospital.net.start().settle()
        assert hospital.has(RIGHT)


def test_a_ledger_that_alone_goes_back_to_before_a_resend_raises_no_alarm(hospital: Hospital) -> None:
    hospital.post(TABLE, WRONG)
    hospital.back_up("old")
    hospital.post(TABLE, RIGHT)
    hospital.restore(None, DATA, MIRROR)
    hospital.post(TABLE, RIGHT)
    assert not hospital.is_missing()
    hospital.recover_from("old", LEDGER)
    assert not hospital.is_missing()


def test_a_backup_from_before_a_removal_does_not_pass_for_whole_after_a_write_off(hospital: Hospital) -> None:
    hospital.post(TABLE, RIGHT + SECOND_HOUR)
    hospital.back_up("old")
    hospital.post(REPLACE, RIGHT)
    hospital.restore(None, DATA, MIRROR)
    hospital.post(REPLACE, RIGHT)
    hospital.net.persist("site-1", "/v1/records/write-off", json={"all": True})
    hospital.restore("old", DATA, MIRROR)
    assert hospital.is_missing()
    assert hospital.post(REPLACE, RIGHT)["values_removed"] == 1
    assert not hospital.is_missing()


@pytest.mark.parametrize(
    "resend",
    [
        [(REPLACE, "p,e,1,,0\n"), (TABLE, WRONG + SECOND_HOUR)],
        [(WHOLE, "p,e,1,withdrawn,0\np,e,2,withdrawn,0\n")],
    ],
    ids=["before its rows", "naming each hour"],
)
def test_a_removal_that_is_sent_again_ends_the_alarm(
    hospital: Hospital, resend: list[tuple[str, str]]
) -> None:
    hospital.post(TABLE, WRONG + SECOND_HOUR)
    hospital.post(REPLACE, "p,e,1,,0\n")
    hospital.restore(None, DATA, MIRROR)
    assert hospital.is_missing()
    for route, rows in resend:
        hospital.post(route, rows)
    assert not hospital.is_missing()


@pytest.mark.parametrize(("sent", "kept"), [(1, 1), (3, 2)], ids=["new labels", "replaced labels"])
def test_labels_that_came_while_the_mirror_was_away_count_as_if_it_had_stayed(
    hospital: Hospital, sent: int, kept: int
) -> None:
    def septic_from(onset: int) -> str:
        return "".join(f"p,e,{hour},80,{int(hour >= onset)}\n" for hour in (1, 2))

    hospital.post(WHOLE, septic_from(3))
    hospital.post(WHOLE, septic_from(2))
    hospital.back_up("away")
    hospital.restore(None, DATA, MIRROR)
    hospital.post(WHOLE, septic_from(sent))
    hospital.restore("away", MIRROR)
    assert not hospital.is_missing() and hospital.has(septic_from(kept))


def dated(day: int | None) -> str:
    return f"{TABLE}?as_of=2025-03-{day:02}T00:00:00Z" if day else TABLE


def abandon(hospital: Hospital, route: str, rows: str) -> None:
    """Makes a load, and takes every node back to before it. Only the backup "abandoned" has the load."""
    hospital.back_up("old")
    hospital.post(route, rows)
    hospital.back_up("abandoned")
    hospital.restore("old", DATA, LEDGER, MIRROR)


@pytest.mark.parametrize(("first", "second"), [(2, 3), (None, None)], ids=["dated", "undated"])
def test_an_abandoned_mirror_does_not_change_a_row_that_was_since_sent_unchanged(
    hospital: Hospital, first: int | None, second: int | None
) -> None:
    hospital.post(TABLE, RIGHT)
    abandon(hospital, dated(first), WRONG)
    hospital.post(dated(second), RIGHT)
    if second:
        hospital.restore("abandoned", MIRROR)
    else:
        hospital.net.kill("site-1")
        hospital.put_back("abandoned", MIRROR)
        hospital.net.start("site-1")
    assert not hospital.is_missing() and hospital.has(RIGHT)


def test_two_undated_histories_that_only_a_clock_orders_raise_the_alarm(hospital: Hospital) -> None:
    """After the reboot, the same files would be there if the mirror's load had come last, by a slow clock."""
    hospital.post(TABLE, RIGHT)
    abandon(hospital, TABLE, WRONG)
    hospital.post(TABLE, RIGHT)
    confirmed = hospital.model()
    hospital.restore("abandoned", MIRROR)
    assert hospital.is_missing() and hospital.model() == confirmed
    assert hospital.has(RIGHT) and not hospital.is_missing()


def test_an_abandoned_mirror_alone_does_not_pass_for_rows_since_sent_unchanged(hospital: Hospital) -> None:
    hospital.post(TABLE, RIGHT)
    abandon(hospital, TABLE, WRONG)
    hospital.post(TABLE, RIGHT)
    hospital.net.close()
    hospital.put_back(None, DATA)
    hospital.restore("abandoned", MIRROR)
    assert hospital.is_missing()
    hospital.post(TABLE, RIGHT)
    assert not hospital.is_missing()


@pytest.mark.parametrize("since", [SECOND_HOUR, "p,e,2,91,0\n"], ids=["sent again", "corrected"])
def test_a_mirror_gives_back_its_correction_of_an_hour_that_was_not_sent_since(
    hospital: Hospital, since: str
) -> None:
    hospital.post(TABLE, WRONG + SECOND_HOUR)
    abandon(hospital, TABLE, RIGHT)
    hospital.post(TABLE, since)
    hospital.restore("abandoned", MIRROR)
    assert not hospital.is_missing() and hospital.has(RIGHT + since)


def test_a_mirror_gives_back_a_whole_stay_that_was_not_sent_since(hospital: Hospital) -> None:
    hospital.post(WHOLE, WRONG + SECOND_HOUR)
    abandon(hospital, REPLACE, RIGHT + "p,e,3,70,0\n")
    hospital.post(WHOLE, "p,other,1,60,0\n")
    hospital.restore("abandoned", MIRROR)
    assert not hospital.is_missing() and hospital.has(RIGHT + "p,e,3,70,0\np,other,1,60,0\n")
    assert hospital.post(TABLE, SECOND_HOUR)["left_out"] == 1


def test_a_mirrors_correction_outlasts_an_older_table_that_was_sent_again(hospital: Hospital) -> None:
    hospital.post(dated(1), WRONG)
    abandon(hospital, dated(2), RIGHT)
    hospital.post(dated(1), WRONG)
    hospital.restore("abandoned", MIRROR)
    assert not hospital.is_missing() and hospital.has(RIGHT)


def test_a_later_correction_that_only_the_mirror_has_is_not_dropped_unnoticed(hospital: Hospital) -> None:
    hospital.post(TABLE, "p,e,1,70,0\n")
    abandon(hospital, TABLE, WRONG)
    hospital.post(TABLE, RIGHT)
    hospital.restore("abandoned", DATA, LEDGER)
    assert hospital.is_missing()
    hospital.post(TABLE, SECOND_HOUR)
    assert hospital.is_missing()
    hospital.post(TABLE, RIGHT)
    assert not hospital.is_missing()


def write_off_a_removal(hospital: Hospital) -> None:
    """Leaves the site with no note that the second hour was removed. The backup "old" still has that hour."""
    hospital.post(TABLE, RIGHT + SECOND_HOUR)
    hospital.back_up("old")
    hospital.post(REPLACE, RIGHT)
    hospital.restore(None, DATA, MIRROR)
    hospital.post(TABLE, RIGHT)
    hospital.net.persist("site-1", "/v1/records/write-off", json={"all": True})


def test_an_hour_from_before_a_write_off_is_reported_until_a_load_speaks_of_it(hospital: Hospital) -> None:
    write_off_a_removal(hospital)
    hospital.restore("old", DATA, MIRROR)
    for rows in ["p,e,3,70,0\n", RIGHT]:
        hospital.post(TABLE, rows)
        assert hospital.is_missing()
    hospital.post(REPLACE, RIGHT + "p,e,3,70,0\n")
    assert not hospital.is_missing()


@pytest.mark.parametrize("folders", [[DATA, MIRROR], [DATA]], ids=["alone", "beside a whole mirror"])
def test_an_hour_from_before_a_write_off_stays_out_of_the_model(
    hospital: Hospital, folders: list[str]
) -> None:
    write_off_a_removal(hospital)
    before = hospital.model()
    hospital.restore("old", *folders)
    assert hospital.model() == before and hospital.is_missing()
    hospital.restore(None)
    assert hospital.model() == before and hospital.is_missing()
    hospital.post(TABLE, RIGHT)
    assert hospital.model() == before and hospital.is_missing()
    tamsin("audit", hospital.net.folder / "site-1")


@pytest.mark.parametrize("decision", ["sent again", "written off again", "the write-off is lost too"])
def test_an_hour_from_before_a_write_off_is_kept_and_can_count_again(
    hospital: Hospital, decision: str
) -> None:
    hospital.post(TABLE, RIGHT + SECOND_HOUR)
    with_both = hospital.model()
    write_off_a_removal(hospital)
    hospital.restore("old", DATA, MIRROR)
    assert hospital.model() != with_both
    if decision == "sent again":
        assert hospital.has(SECOND_HOUR)
    elif decision == "written off again":
        hospital.net.persist("site-1", "/v1/records/write-off", json={"all": True})
    else:
        hospital.restore("old", DATA, LEDGER)
    assert hospital.model() == with_both and not hospital.is_missing()
    tamsin("audit", hospital.net.folder / "site-1")


def test_an_hour_that_was_given_up_stays_out_when_its_frame_comes_back_as_a_backup(hospital: Hospital) -> None:
    write_off_a_removal(hospital)
    before = hospital.model()
    hospital.restore("old", DATA, MIRROR)
    hospital.post(TABLE, RIGHT)
    hospital.back_up("later")
    hospital.post(TABLE, "p,e,3,70,0\n")
    hospital.restore("later", DATA, MIRROR)
    assert hospital.model() == before and hospital.is_missing()


def test_the_right_backup_is_whole_after_one_from_before_a_write_off_was_tried(hospital: Hospital) -> None:
    write_off_a_removal(hospital)
    hospital.back_up("whole")
    hospital.restore("old", DATA, MIRROR)
    hospital.restore("whole", DATA, MIRROR)
    assert not hospital.is_missing()


@pytest.mark.parametrize("backup", ["old", "whole"])
def test_a_load_does_not_make_the_ledger_expect_the_hours_that_were_written_off(
    hospital: Hospital, backup: str
) -> None:
    write_off_a_removal(hospital)
    before = hospital.model()
    hospital.back_up("whole")
    hospital.restore("old", DATA, MIRROR)
    hospital.post(TABLE, RIGHT)
    hospital.restore(backup, DATA, MIRROR)
    assert hospital.model() == before and hospital.is_missing() == (backup == "old")


@pytest.mark.parametrize("is_stay", [False, True])
def test_an_erasure_takes_the_hours_that_were_written_off(hospital: Hospital, is_stay: bool) -> None:
    def is_on_disk() -> bool:
        files = hospital.net.folder.glob("**/records/*")
        return any(struct.pack("<f", 123.456) in file.read_bytes() for file in files)

    net, empty = hospital.net, hospital.model()
    hospital.post(TABLE, "p,e,1,123.456,0\n")
    hospital.back_up("old")
    hospital.restore(None, DATA, MIRROR)
    net.persist("site-1", "/v1/records/write-off", json={"all": True})
    hospital.restore("old", DATA, MIRROR)
    assert hospital.model() == empty and is_on_disk()
    if is_stay:
        stays = {"stays": [{"patient_id": "p", "encounter_id": "e"}]}
        (erasure,) = net.persist("site-1", "/v1/erasures/stays", json=stays)["erasures"]
        eventually(lambda: net.persist("site-1", f"/v1/erasures/{erasure['id']}")["state"] == "complete")
    else:
        net.erase("site-1", ["p"], "complete")
    assert not hospital.is_missing() and not is_on_disk()


def test_an_hour_from_before_a_write_off_stays_out_although_the_copy_lacks_another(
    hospital: Hospital,
) -> None:
    empty = hospital.model()
    write_off_a_removal(hospital)
    before = hospital.model()
    hospital.post(TABLE, "p,e,3,70,0\n")
    hospital.restore("old", DATA, MIRROR)
    # Nothing shows which of the copy's two hours was given up.
    assert hospital.model() == empty and hospital.is_missing()
    hospital.restore(None)
    assert hospital.model() == empty
    assert hospital.has(RIGHT)
    assert hospital.model() == before and hospital.is_missing()
    tamsin("audit", hospital.net.folder / "site-1")


def test_a_copy_from_after_a_write_off_is_trained_on_although_it_lacks_an_hour(hospital: Hospital) -> None:
    write_off_a_removal(hospital)
    before = hospital.model()
    hospital.back_up("later")
    hospital.post(TABLE, "p,e,3,70,0\n")
    hospital.restore("later", DATA, MIRROR)
    assert hospital.model() == before and hospital.is_missing()


def test_an_hour_from_before_a_write_off_leaves_the_model_once_the_others_are_back(
    hospital: Hospital,
) -> None:
    write_off_a_removal(hospital)
    hospital.post(TABLE, "p,e,3,70,0\n")
    before = hospital.model()
    hospital.restore("old", DATA, MIRROR)
    hospital.post(TABLE, "p,e,3,70,0\n")
    assert hospital.model() == before and hospital.is_missing()


@pytest.mark.parametrize("is_mirror_away", [False, True])
def test_a_backup_from_before_a_write_off_adds_no_hour_to_a_whole_mirror_unnoticed(
    hospital: Hospital, is_mirror_away: bool
) -> None:
    write_off_a_removal(hospital)
    if is_mirror_away:
        hospital.back_up("whole")
        hospital.restore("old", DATA, MIRROR)
        hospital.post(TABLE, RIGHT)
        hospital.restore("whole", MIRROR)
    else:
        hospital.restore("old", DATA)
    hospital.post(TABLE, RIGHT)
    assert hospital.is_missing()
    assert hospital.post(REPLACE, RIGHT)["values_removed"] == 1
    assert not hospital.is_missing()


def test_a_backup_of_a_patient_who_was_wholly_written_off_is_reported(hospital: Hospital) -> None:
    hospital.post(TABLE, WRONG)
    hospital.back_up("old")
    hospital.post(REPLACE, "p,e,1,,0\n")
    for backup in [None, "old"]:
        hospital.restore(backup, DATA, MIRROR)
        assert hospital.is_missing()
        hospital.net.persist("site-1", "/v1/records/write-off", json={"all": True})
        assert not hospital.is_missing()


def test_a_resend_ends_the_alarm_after_the_site_and_the_hub_went_back_to_before_a_loss(
    hospital: Hospital,
) -> None:
    hospital.post(TABLE, WRONG + SECOND_HOUR)
    hospital.back_up("old")
    hospital.post(TABLE, RIGHT)
    hospital.restore(None, DATA, MIRROR)
    hospital.post(TABLE, RIGHT + SECOND_HOUR)
    hospital.restore("old", DATA, LEDGER)
    hospital.post(TABLE, SECOND_HOUR)
    hospital.restore(None)
    assert hospital.is_missing()
    hospital.post(TABLE, RIGHT)
    assert not hospital.is_missing()
    hospital.restore(None)
    assert not hospital.is_missing()


def test_only_a_resend_that_is_newer_than_a_dropped_correction_ends_its_alarm(hospital: Hospital) -> None:
    hospital.post(TABLE, "p,e,1,70,0\n")
    abandon(hospital, TABLE, RIGHT)
    hospital.post(TABLE, WRONG)
    hospital.restore("abandoned", DATA, LEDGER)
    hospital.post(dated(1), RIGHT)
    assert hospital.is_missing()
    hospital.post(TABLE, RIGHT)
    assert not hospital.is_missing()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/decisions/which-hour-is-newer.md")
def test_a_resend_ends_the_alarm_although_no_copy_has_the_rows_that_the_restored_hub_expects(
    hospital: Hospital,
) -> None:
    hospital.post(TABLE, WRONG)
    hospital.back_up("old")
    hospital.post(TABLE, RIGHT)
    hospital.restore(None, DATA, MIRROR)
    hospital.post(TABLE, RIGHT)
    hospital.net.close()
    hospital.put_back("old", DATA, LEDGER)
    hospital.restore(None, f"{DATA}/records")
    hospital.post(TABLE, RIGHT)
    assert not hospital.is_missing()


def test_a_mirror_brings_back_a_corrected_date_that_the_ledger_has_lost_too(hospital: Hospital) -> None:
    def send(day: str) -> dict:
        table = f"patient_id,encounter_id,hour,HR,SepsisLabel,admission_date\nanna,V-1,1,80,0,{day}\n"
        return hospital.net.persist("site-1", TABLE, data=table, headers={"Content-Type": "text/csv"})

    send("2002-01-01")
    hospital.back_up("mistyped")
    send("2022-01-01")
    hospital.back_up("corrected")
    hospital.restore("mistyped", DATA, LEDGER, MIRROR)
    hospital.post(TABLE, "anna,V-2,1,80,0\n")
    hospital.restore("corrected", MIRROR)
    stays = {"stays": [{"patient_id": "anna", "encounter_id": "V-1"}]}
    eventually(
        lambda: "2022-01-01" in hospital.net.call("site-1", "/v1/erasures/stays/preview", json=stays).text
    )
    assert send("2002-01-01")["stays_left_out"] == [1]


@pytest.mark.parametrize("backup", ["monday", None])
def test_a_disk_that_has_lost_only_a_later_time_takes_no_older_table(
    hospital: Hospital, backup: str | None
) -> None:
    monday, tuesday, wednesday, thursday = (f"{TABLE}?as_of=2025-03-0{day}T02:00:00Z" for day in range(3, 7))
    hospital.post(monday, RIGHT)
    hospital.back_up("monday")
    hospital.post(wednesday, RIGHT)
    hospital.restore(backup, DATA, MIRROR)
    if not backup:
        hospital.post(monday, RIGHT)
    assert not hospital.is_missing()
    assert hospital.post(tuesday, WRONG)["stored"] == 0
    assert hospital.post(thursday, WRONG)["stored"] > 0


FIRST_STAY, SECOND_STAY = "anna,V-1,1,70,0\nanna,V-1,2,71,0\n", "anna,V-2,1,90,0\n"


def test_a_resend_in_pieces_ends_the_alarm_although_a_stay_was_erased_since_the_loss(
    hospital: Hospital,
) -> None:
    hospital.post(TABLE, FIRST_STAY)
    hospital.back_up("first")
    hospital.post(TABLE, SECOND_STAY)
    hospital.restore("first", DATA, MIRROR)
    tamsin("erase", hospital.net.folder / "site-1", "anna", "--stay", "V-1", "--yes")
    hospital.post(TABLE, FIRST_STAY)
    assert hospital.is_missing()
    hospital.post(TABLE, SECOND_STAY)
    assert not hospital.is_missing()


def test_a_stay_that_was_erased_just_before_a_loss_need_not_be_sent_again(hospital: Hospital) -> None:
    patients = [f"p{number}" for number in range(500)]
    kept = "".join(f"{patient},V-1,{hour},80,0\n" for patient in patients for hour in range(40))
    hospital.post(TABLE, kept + "".join(f"{patient},V-2,1,120,0\n" for patient in patients))
    stays = [{"patient_id": patient, "encounter_id": "V-2"} for patient in patients]
    hospital.net.persist("site-1", "/v1/erasures/stays", json={"stays": stays})
    hospital.restore(None, DATA, MIRROR)
    hospital.post(TABLE, kept)
    assert not hospital.is_missing()


PROLONGED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/left_out_hour_prolongs_the_alarm.md"
)


@pytest.mark.parametrize("resends", [pytest.param(1, marks=PROLONGED), 2])
def test_an_hour_that_was_left_out_once_does_not_prolong_the_alarm(hospital: Hospital, resends: int) -> None:
    def send_tables() -> None:
        hospital.post(dated(1), SECOND_HOUR)
        hospital.post(TABLE, SECOND_HOUR)
        hospital.post(TABLE, "p,other,1,60,0\n")

    hospital.post(REPLACE + "&" + dated(2).partition("?")[2], RIGHT)
    hospital.back_up("old")
    send_tables()
    hospital.restore("old", DATA, MIRROR)
    for _ in range(resends):
        send_tables()
    assert not hospital.is_missing()


def send_date(hospital: Hospital, route: str, day: str, hours: int = 1) -> dict:
    rows = "".join(f"p,e,{hour + 1},80,0,{day}\n" for hour in range(hours))
    table = HEADER.replace("\n", ",admission_date\n") + rows
    return hospital.net.persist("site-1", route, data=table, headers={"Content-Type": "text/csv"})


def test_the_lost_table_undoes_no_date_that_was_corrected_since_the_loss(hospital: Hospital) -> None:
    send_date(hospital, TABLE, "2002-01-01")
    hospital.restore(None, DATA, MIRROR)
    for route in [dated(1), TABLE]:
        send_date(hospital, route, "2022-01-01")
        assert send_date(hospital, TABLE, "2002-01-01").get("stays_left_out") == [1]


@pytest.mark.parametrize(
    ("route", "rows"), [(dated(1), RIGHT), (REPLACE, SECOND_HOUR)], ids=["corrected", "removed"]
)
def test_the_lost_table_undoes_no_hour_that_was_corrected_since_the_loss(
    hospital: Hospital, route: str, rows: str
) -> None:
    hospital.post(TABLE, "p,e,1,70,0\n" + SECOND_HOUR)
    hospital.back_up("old")
    hospital.post(TABLE, WRONG)
    hospital.restore("old", DATA, MIRROR)
    hospital.post(route, rows)
    assert hospital.post(TABLE, WRONG + SECOND_HOUR).get("left_out") == 1


def test_the_alarm_lasts_while_a_resend_has_displaced_the_backups_right_date(hospital: Hospital) -> None:
    send_date(hospital, TABLE, "2022-01-01")
    hospital.back_up("old")
    send_date(hospital, TABLE, "2002-01-01", 2)
    correction = now()
    assert not send_date(hospital, correction, "2022-01-01", 3).get("stays_left_out")
    hospital.restore("old", DATA, MIRROR)
    send_date(hospital, TABLE, "2002-01-01", 2)
    assert send_date(hospital, correction, "2022-01-01", 3)["stays_left_out"] == [1]
    assert hospital.is_missing()
    send_date(hospital, now(), "2022-01-01", 3)
    assert not hospital.is_missing()


def test_a_resend_out_of_order_keeps_no_later_correction_out(hospital: Hospital) -> None:
    def send(day: int, pulse: int, hour: int) -> dict:
        rows = f"p,e,1,{pulse},0,2024-03-0{day}\np,e,{hour},70,0,2024-03-0{day}\n"
        table = HEADER.replace("\n", ",admission_date\n") + rows
        return hospital.net.persist("site-1", TABLE, data=table, headers={"Content-Type": "text/csv"})

    monday, tuesday = (1, 80, 2), (9, 190, 3)
    for table in [monday, tuesday]:
        send(*table)
    hospital.restore(None, DATA, MIRROR)
    for table in [tuesday, monday, tuesday]:
        send(*table)
    assert not hospital.is_missing()
    assert send(8, 109, 3) == {"stored": 1, "unchanged": 1, "suppressed": 0}


def now() -> str:
    """The route of a table that is later than all which the site has received."""
    return f"{TABLE}?as_of={datetime.now(UTC) + timedelta(milliseconds=2):%Y-%m-%dT%H:%M:%S.%fZ}"


def test_a_dated_repeat_of_an_old_mistake_does_not_end_the_alarm_over_a_date(hospital: Hospital) -> None:
    send_date(hospital, TABLE, "2022-01-01")
    hospital.back_up("old")
    tables = []
    for hours, day in enumerate(["2002-01-01", "2002-01-01", "2022-01-01"], 2):
        tables.append((now() if tables else TABLE, day, hours))
        assert not send_date(hospital, *tables[-1]).get("stays_left_out")
    hospital.restore("old", DATA, MIRROR)
    for table in tables:
        send_date(hospital, *table)
        assert hospital.is_missing()
    send_date(hospital, now(), "2022-01-01", 4)
    assert not hospital.is_missing()


@pytest.mark.parametrize("is_repeated", [False, True])
@pytest.mark.parametrize("current", [RIGHT, "p,e,1,86,0\n"], ids=["unchanged", "corrected since"])
def test_the_alarm_lasts_while_a_resend_has_displaced_the_backups_right_value(
    hospital: Hospital, current: str, is_repeated: bool
) -> None:
    hospital.post(TABLE, RIGHT)
    hospital.back_up("old")
    tables = []
    for hour, first in enumerate([WRONG, WRONG, RIGHT] if is_repeated else [WRONG, RIGHT], 2):
        tables.append((now() if tables else TABLE, f"{first}p,e,{hour},70,0\n"))
        assert not hospital.post(*tables[-1]).get("left_out")
    hospital.restore("old", DATA, MIRROR)
    for table in tables:
        hospital.post(*table)
        assert hospital.is_missing()
    assert hospital.post(now(), current)["stored"] == 1
    assert not hospital.is_missing()


@pytest.mark.parametrize("mistake", ["250,0,2022-01-01", "85,0,2002-01-01"], ids=["a value", "a date"])
def test_a_replacement_that_is_sent_again_does_not_end_the_alarm_with_its_mistake(
    hospital: Hospital, mistake: str
) -> None:
    def send(route: str, cells: str, hours: int) -> None:
        rows = "".join(f"p,e,{hour + 1},{cells}\n" for hour in range(hours))
        table = HEADER.replace("\n", ",admission_date\n") + rows
        hospital.net.persist("site-1", route, data=table, headers={"Content-Type": "text/csv"})

    right = "85,0,2022-01-01"
    send(TABLE, right, 2)
    hospital.back_up("old")
    send(REPLACE, mistake, 2)
    correction = now()
    send(correction, right, 2)
    hospital.post(TABLE, "p,other,1,60,0\n")
    hospital.restore("old", DATA, MIRROR)
    send(REPLACE, mistake, 2)
    send(correction, right, 2)
    hospital.post(TABLE, "p,other,1,60,0\n")
    assert hospital.is_missing()
    send(now(), right, 2)
    assert not hospital.is_missing()


@pytest.mark.parametrize("earlier_version", [RIGHT, "p,e,1,withdrawn,0\n"], ids=["shown", "withdrawn"])
def test_a_whole_stay_that_is_sent_again_does_not_end_the_alarm_with_its_mistake(
    hospital: Hospital, earlier_version: str
) -> None:
    amended, current = earlier_version + WRONG + SECOND_HOUR, RIGHT + SECOND_HOUR
    hospital.post(TABLE, RIGHT)
    hospital.back_up("old")
    hospital.post(WHOLE, amended)
    correction = now()
    assert hospital.post(correction, current)["stored"] == 1
    confirmed = hospital.model()
    hospital.restore("old", DATA, MIRROR)
    hospital.post(WHOLE, amended)
    hospital.post(correction, current)
    assert hospital.is_missing()
    hospital.post(now(), current)
    assert not hospital.is_missing() and hospital.model() == confirmed
