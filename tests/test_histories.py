"""Copies of a site's records from different histories, and which of them counts."""

import itertools
import random
import shutil
from collections.abc import Callable
from pathlib import Path

import pytest
from federation import Federation, tamsin

PATIENTS = 5


def copy(source: Path, target: Path) -> None:
    """A hub keeps its stamp, as on a disk that is rolled back in place. A site that is restored along with its hub
    would assume a loss, and that alarm would hide what these tests ask of the records alone."""
    stamp, kept = target / "stamp", target.with_name("stamp")
    has_stamp = (target / "ledger").is_dir() and stamp.exists() and stamp.rename(kept)
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target)
    if has_stamp:
        kept.rename(stamp)


def copy_without_log(mirror: Path, target: Path) -> None:
    """As an earlier release's mirror. Its recovery log would show that the ledger has lost entries, and the alarm
    for every patient would then hide what these tests ask of the records alone."""
    copy(mirror, target)
    shutil.rmtree(target / "office/recovery-log")


def post(net: Federation, route: str, rows: str) -> dict:
    table = "patient_id,encounter_id,hour,HR,SepsisLabel\n" + rows
    return net.persist("site-1", route, data=table, headers={"Content-Type": "text/csv"})


def send(net: Federation, hours: range, pulse: int) -> int:
    """Gives every patient these hours, and says how many rows were new or corrected."""
    rows = "".join(f"p{n},e,{hour},{pulse},0\n" for n in range(PATIENTS) for hour in hours)
    return post(net, "/v1/records", rows)["stored"]


def is_missing(net: Federation) -> bool:
    net.settle()
    return net.persist("site-1", "/v1/status")["records_missing"]


@pytest.fixture
def net(federation: Callable[..., Federation], tmp_path: Path) -> Federation:
    net = federation(1)
    settings = net.folder / "site-1/site.toml"
    settings.write_text(f'mirror = "{tmp_path / "mirror"}"\n' + settings.read_text())
    net.start().settle()
    return net


@pytest.mark.parametrize("has_log", [False, True], ids=["without its log", "with its log"])
@pytest.mark.parametrize("is_data_lost", [False, True])
def test_a_mirror_from_an_abandoned_history_undoes_nothing_unnoticed(
    net: Federation, tmp_path: Path, is_data_lost: bool, has_log: bool
) -> None:
    net.close()
    for node in net.nodes:
        copy(net.folder / node / "data", tmp_path / node)
    send(net.start(), range(3), 70)
    net.kill("site-1")
    send(net.start("site-1"), range(5), 70)
    net.close()
    (tmp_path / "mirror").rename(tmp_path / "abandoned")
    for node in net.nodes:
        copy(tmp_path / node, net.folder / node / "data")
    assert send(net.start(), range(9), 99) == 9 * PATIENTS

    net.kill("site-1")
    (copy if has_log else copy_without_log)(tmp_path / "abandoned", tmp_path / "mirror")
    if is_data_lost:
        shutil.rmtree(net.folder / "site-1/data")
    assert is_missing(net.start("site-1")) == (is_data_lost or has_log)
    assert send(net, range(9), 99) == (9 * PATIENTS if is_data_lost else 0)
    if has_log:  # The recovery lists everyone, and only a write-off ends that.
        net.persist("site-1", "/v1/records/write-off", json={"all": True})
        assert send(net, range(9), 99) == 0
    assert not is_missing(net)
    tamsin("audit", net.folder / "site-1")


def test_records_of_another_history_that_include_all_that_was_confirmed_are_not_missed(
    net: Federation, tmp_path: Path
) -> None:
    net.close()
    for node in net.nodes:
        copy(net.folder / node / "data", tmp_path / node)
    send(net.start(), range(9), 70)
    net.close()
    (tmp_path / "mirror").rename(tmp_path / "abandoned")
    for node in net.nodes:
        copy(tmp_path / node, net.folder / node / "data")
    send(net.start(), range(3), 70)

    net.kill("site-1")
    copy_without_log(tmp_path / "abandoned", tmp_path / "mirror")
    shutil.rmtree(net.folder / "site-1/data")
    assert not is_missing(net.start("site-1"))
    assert send(net, range(9), 70) == 0


@pytest.mark.parametrize("is_emptied", [False, True], ids=["restored", "emptied"])
def test_a_mirror_that_returns_after_further_loads_gives_back_its_corrections_and_undoes_none(
    net: Federation, tmp_path: Path, is_emptied: bool
) -> None:
    records = net.folder / "site-1/data/records"
    wrong_stays = "p0,early,1,60,0\np0,early,2,60,0\np0,late,1,60,0\np0,late,2,60,0\n"
    send(net, range(3), 70)
    post(net, "/v1/records", wrong_stays)
    net.kill("site-1")
    copy(records, tmp_path / "backup")
    send(net.start("site-1"), range(4), 99)
    post(net, "/v1/stays?replace=true", "p0,early,1,,0\n")

    net.kill("site-1")
    (tmp_path / "mirror").rename(tmp_path / "away")
    shutil.rmtree(records)
    if not is_emptied:
        copy(tmp_path / "backup", records)
    send(net.start("site-1"), range(2, 6), 55)
    post(net, "/v1/records", wrong_stays)
    post(net, "/v1/stays?replace=true", "p0,late,1,,0\n")
    assert is_missing(net)

    net.kill("site-1")
    copy(tmp_path / "away", tmp_path / "mirror")
    assert not is_missing(net.start("site-1"))
    assert send(net, range(2), 99) == send(net, range(2, 6), 55) == 0
    assert net.persist("site-1", "/v1/status")["records"] == 6 * PATIENTS
    assert post(net, "/v1/records", wrong_stays)["left_out"] == 4
    tamsin("audit", net.folder / "site-1")


@pytest.mark.parametrize("seed", [104, 105, 106, 109])
def test_whatever_copies_come_back_the_site_has_all_that_it_confirmed_or_says_so(
    net: Federation, tmp_path: Path, seed: int
) -> None:
    dice = random.Random(seed)
    folders = [net.folder / "site-1/data", tmp_path / "mirror"]
    # For each patient, the pulse in each stay and hour. Few values are used, so that contents recur.
    confirmed: dict[str, dict[tuple[int, int], int]] = {f"p{n}": {} for n in range(600)}
    present_stay = dict.fromkeys(confirmed, 0)

    def rows(patient: str, pulses: dict[tuple[int, int], int]) -> str:
        cells = pulses.items()
        return "".join(f"{patient},{patient}-{stay},{hour},{pulse},0\n" for (stay, hour), pulse in cells)

    def change_some_patients() -> None:
        removals = table = ""
        for patient in dice.sample(sorted(confirmed), 260):
            stay, lot = present_stay[patient], dice.random()
            if lot < 0.1:
                removals += f"{patient},{patient}-{stay},0,,0\n"
                confirmed[patient], present_stay[patient] = {}, stay + 1
            elif lot < 0.25:
                table += rows(patient, confirmed[patient])
            else:
                hours = dice.sample(range(3), dice.choice([1, 2]))
                news = {(stay, hour): dice.randrange(70, 72) for hour in hours}
                table += rows(patient, news)
                confirmed[patient] |= news
        post(net, "/v1/stays?replace=true", removals)
        post(net, "/v1/records", table)

    def check_those_not_listed_as_missing() -> None:
        asked = net.persist("site-1", "/v1/records/missing", json={"patient_ids": list(confirmed)})
        whole = [
            patient for patient, is_listed in zip(confirmed, asked["missing"], strict=True) if not is_listed
        ]
        present = "".join(rows(patient, confirmed[patient]) for patient in whole)
        removed = "".join(
            rows(patient, {(stay, 0): 70 for stay in range(present_stay[patient])}) for patient in whole
        )
        if present or removed:
            reply = post(net, "/v1/records", present + removed)
            assert (reply["unchanged"], reply.get("left_out", 0)) == (
                present.count("\n"),
                removed.count("\n"),
            )

    for step in range(14):
        change_some_patients()
        net.kill("site-1")
        for folder in folders:
            copy(folder, tmp_path / f"{folder.name}-{step}")
            lot = dice.random()
            if lot < 0.55:
                copy(tmp_path / f"{folder.name}-{dice.randrange(step + 1)}", folder)
            elif lot < 0.7:
                shutil.rmtree(folder / "records")
        net.start("site-1").settle()
        check_those_not_listed_as_missing()
    tamsin("audit", net.folder / "site-1")


@pytest.mark.parametrize("seed", [3, 7, 10])
def test_whichever_histories_meet_each_hour_has_its_last_value_or_the_site_says_so(
    net: Federation, tmp_path: Path, seed: int
) -> None:
    dice = random.Random(seed)
    patients = [f"p{n}" for n in range(600)]
    folders = {node: net.folder / node / "data" for node in net.nodes} | {"mirror": tmp_path / "mirror"}
    # For each patient and hour, the number of its last load and its pulse.
    known: dict[tuple[str, int], tuple[int, int]] = {}
    backups, load_numbers = [], itertools.count()
    # The loads of which the present history knows, and the same for each backup.
    seen: set[int] = set()
    seen_by = []

    def load(pulses: dict[tuple[str, int], int]) -> int:
        number = next(load_numbers)
        seen.add(number)
        known.update({key: (number, pulse) for key, pulse in pulses.items()})
        rows = "".join(f"{patient},e,{hour},{pulse},0\n" for (patient, hour), pulse in pulses.items())
        return post(net, "/v1/records", rows)["stored"] if rows else 0

    def send_again(chosen: set[str]) -> int:
        return load({key: pulse for key, (_, pulse) in known.items() if key[0] in chosen})

    def in_conflict(one: int, other: int) -> set[tuple[str, int]]:
        """The patients' hours in which two backups differ, although neither knows the other's load."""
        hours = set()
        for key in backups[one].keys() & backups[other].keys():
            (number, pulse), (other_number, other_pulse) = backups[one][key], backups[other][key]
            if pulse != other_pulse and number not in seen_by[other] and other_number not in seen_by[one]:
                hours.add(key)
        return hours

    for step in range(12):
        load({(patient, dice.randrange(3)): dice.randrange(70, 72) for patient in dice.sample(patients, 400)})
        net.settle()
        net.close()
        backups.append(known)
        seen_by.append(seen)
        of_nodes, of_mirror = dice.randrange(step + 1), dice.randrange(step + 1)
        for name, folder in folders.items():
            copy(folder, tmp_path / f"{name}-{step}")
            if name == "mirror":
                copy_without_log(tmp_path / f"{name}-{of_mirror}", folder)
            else:
                copy(tmp_path / f"{name}-{of_nodes}", folder)
        known = dict(sorted([*backups[of_nodes].items(), *backups[of_mirror].items()]))
        seen = seen_by[of_nodes] | seen_by[of_mirror]
        net.start().settle()

        asked = net.persist("site-1", "/v1/records/missing", json={"patient_ids": patients})
        listed = set(itertools.compress(patients, asked["missing"]))
        assert send_again(set(dice.sample(patients, 150)) - listed) == 0
        conflicts = in_conflict(of_nodes, of_mirror)
        disputed = {patient for patient, _ in conflicts}
        assert disputed <= listed
        assert send_again(listed - disputed) >= len(listed - disputed)
        ledgers = backups[of_nodes]
        outdated = {key[0] for key, (_, pulse) in known.items() if key in ledgers and ledgers[key][1] != pulse}
        assert send_again(disputed - outdated) == 0
        # A disputed hour keeps the value of the ledger's history, so the resend corrects those that are older.
        stale = [key for key in conflicts if ledgers[key] < backups[of_mirror][key]]
        assert send_again(disputed & outdated) == len(stale)
        assert not is_missing(net)
    tamsin("audit", net.folder / "site-1")
