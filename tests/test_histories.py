"""Copies of a site's records from different histories, and which of them counts."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest
from federation import Federation, tamsin

PATIENTS = 5


def copy(source: Path, target: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target)


def send(net: Federation, hours: range, pulse: int) -> int:
    """Gives every patient these hours, and says how many rows were new or corrected."""
    rows = "".join(f"p{n},e,{hour},{pulse},0\n" for n in range(PATIENTS) for hour in hours)
    table = "patient_id,encounter_id,hour,HR,SepsisLabel\n" + rows
    return net.persist("site-1", "/v1/records", data=table, headers={"Content-Type": "text/csv"})["stored"]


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


@pytest.mark.parametrize("is_data_lost", [False, True])
def test_a_mirror_from_an_abandoned_history_undoes_nothing_unnoticed(
    net: Federation, tmp_path: Path, is_data_lost: bool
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
    copy(tmp_path / "abandoned", tmp_path / "mirror")
    if is_data_lost:
        shutil.rmtree(net.folder / "site-1/data")
    assert is_missing(net.start("site-1")) == is_data_lost
    assert send(net, range(9), 99) == (9 * PATIENTS if is_data_lost else 0)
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
    copy(tmp_path / "abandoned", tmp_path / "mirror")
    shutil.rmtree(net.folder / "site-1/data")
    assert not is_missing(net.start("site-1"))
    assert send(net, range(9), 70) == 0


@pytest.mark.parametrize("is_emptied", [False, True], ids=["restored", "emptied"])
def test_a_mirror_that_returns_after_further_loads_gives_back_its_corrections_and_undoes_none(
    net: Federation, tmp_path: Path, is_emptied: bool
) -> None:
    def post(route: str, rows: str) -> dict:
        table = "patient_id,encounter_id,hour,HR,SepsisLabel\n" + rows
        return net.persist("site-1", route, data=table, headers={"Content-Type": "text/csv"})

    records = net.folder / "site-1/data/records"
    wrong_stays = "p0,early,1,60,0\np0,early,2,60,0\np0,late,1,60,0\np0,late,2,60,0\n"
    send(net, range(3), 70)
    post("/v1/records", wrong_stays)
    net.kill("site-1")
    copy(records, tmp_path / "backup")
    send(net.start("site-1"), range(4), 99)
    post("/v1/stays?replace=true", "p0,early,1,,0\n")

    net.kill("site-1")
    (tmp_path / "mirror").rename(tmp_path / "away")
    shutil.rmtree(records)
    if not is_emptied:
        copy(tmp_path / "backup", records)
    send(net.start("site-1"), range(2, 6), 55)
    post("/v1/records", wrong_stays)
    post("/v1/stays?replace=true", "p0,late,1,,0\n")
    assert is_missing(net)

    net.kill("site-1")
    copy(tmp_path / "away", tmp_path / "mirror")
    assert not is_missing(net.start("site-1"))
    assert send(net, range(2), 99) == send(net, range(2, 6), 55) == 0
    assert net.persist("site-1", "/v1/status")["records"] == 6 * PATIENTS
    assert post("/v1/records", wrong_stays)["left_out"] == 4
    tamsin("audit", net.folder / "site-1")
