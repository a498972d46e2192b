"""A table that stores one stay under two patients is told so, and one that only reuses ids is not."""

import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pandas
import pytest
from federation import TAMSIN, Federation, eventually

import tamsin

HEADER = "patient_id,encounter_id,hour,HR,SepsisLabel\n"


@pytest.fixture
def net(federation: Callable[..., Federation]) -> Federation:
    return federation(1).start()


def stay(patient: str, encounter: str, pulse: int = 80) -> str:
    return f"{patient},{encounter},1,{pulse},0\n{patient},{encounter},2,90,0\n"


def post(net: Federation, rows: str, route: str = "/v1/records") -> dict:
    return net.persist("site-1", route, data=HEADER + rows, headers={"Content-Type": "text/csv"})


def test_each_interface_names_a_stay_until_its_wrong_copy_is_removed(net: Federation, tmp_path: Path) -> None:
    assert "stays_duplicated" not in post(net, stay("wrong", "V-7781"))
    net.kill("site-1")
    table = stay("other", "V-7780") + stay("right", "V-7781")
    assert post(net.start("site-1"), table).get("stays_duplicated") == [3]
    file = tmp_path / "tonight.csv"
    file.write_text(HEADER + table)
    done = subprocess.run(
        [TAMSIN, "load", net.folder / "site-1", file], capture_output=True, text=True, check=False
    )
    assert done.returncode == 4, done.stderr
    assert "ANOTHER PATIENT" in done.stderr and "tonight.csv, row 3" in done.stderr
    assert tamsin.Client.from_cluster(net.folder).load(pandas.read_csv(file)).stays_duplicated == [3]

    assert post(net, "wrong,V-7781,1,,0\n", "/v1/stays?replace=true")["values_removed"] == 2
    assert "stays_duplicated" not in post(net, table)


def test_both_copies_in_one_table_are_named_and_an_erased_patients_is_forgotten(net: Federation) -> None:
    table = stay("a", "5501") + stay("b", "5501")
    assert post(net, table).get("stays_duplicated") == [1, 3]
    net.erase("site-1", ["a"], "complete")
    assert "stays_duplicated" not in post(net, table)


def test_ids_that_are_unique_only_for_each_patient_load_without_remark(net: Federation) -> None:
    counted = "".join(stay(patient, number) for patient in "ab" for number in ["1", "2", "stay-012"])
    dated = stay("a", "2025-03-01", 70) + stay("b", "2025-03-01", 71)
    assert post(net, counted + dated) == {"stored": 16, "unchanged": 0, "suppressed": 0}


def test_a_copy_with_another_first_hour_gets_a_draft_when_either_patient_is_erased(
    federation: Callable[..., Federation],
) -> None:
    net = federation(2).start()
    client = tamsin.Client.from_cluster(net.folder)
    for erased in ["wrong", "right"]:
        for patient, first in [("wrong", 80), ("right", 78)]:
            hours = enumerate([first, 91, 92, 93])
            reply = post(
                net, "".join(f"{patient}-{erased},{erased}-7781,{hour},{pulse},0\n" for hour, pulse in hours)
            )
        assert reply.get("stays_duplicated") == [1]
        net.erase("site-2", [f"{erased}-{erased}"], wait="complete")
        (draft,) = eventually(client.drafts)
        client.approve_draft(draft["id"])
        eventually(lambda: net.persist("site-1", "/v1/status")["records"] == 0)
    net.kill("site-1")
    net.start("site-1").persist("site-1", "/v1/audit-trail/latest")
    assert client.drafts() == []


@pytest.mark.parametrize(("first", "moved", "others"), [("V-7781", "v-07781", 0), ("7", "7", 40)])
def test_a_stay_that_was_corrected_as_it_moved_gets_a_draft_if_ids_seem_unique(
    net: Federation, first: str, moved: str, others: int
) -> None:
    post(net, stay("bob", first) + "".join(stay(f"p{n}", str(10 + n)) for n in range(others)))
    assert post(net, stay("anna", moved, 81))["stays_duplicated"] == [1]
    net.erase("site-1", ["anna"], "complete")
    client = tamsin.Client.from_cluster(net.folder)
    (draft,) = eventually(client.drafts)
    client.approve_draft(draft["id"])
    eventually(lambda: net.persist("site-1", "/v1/status")["records"] == 2 * others)


def test_long_ids_that_many_patients_share_load_without_remark(net: Federation) -> None:
    table = "".join(stay(f"p{n}", f"day-{100 + n // 2}", 60 + n) for n in range(40))
    assert post(net, table) == {"stored": 80, "unchanged": 0, "suppressed": 0}


def declare_unique(net: Federation) -> Federation:
    net.kill("site-1")
    settings = net.folder / "site-1/site.toml"
    settings.write_text("unique_encounter_ids = true\n" + settings.read_text())
    net.start("site-1").settle()
    return net


def test_a_unique_encounter_is_stored_under_one_patient_until_that_copy_is_erased(
    net: Federation, tmp_path: Path
) -> None:
    post(net, stay("bob", "7"))
    table = stay("carl", "8") + stay("anna", "7 ", 81)
    counts = {"stored": 2, "unchanged": 0, "suppressed": 0, "left_out": 2}
    assert post(declare_unique(net), table) == counts | {"stays_left_out": [3], "under_another_patient": [3]}
    assert post(net, stay("anna", "7"), "/v1/stays")["under_another_patient"] == [1]
    assert post(net, stay("bob", "7", 82)) == {"stored": 1, "unchanged": 1, "suppressed": 0}
    file = tmp_path / "tonight.csv"
    file.write_text(HEADER + table)
    done = subprocess.run(
        [TAMSIN, "load", net.folder / "site-1", file], capture_output=True, text=True, check=False
    )
    assert done.returncode == 4 and "--stay" in done.stderr and "tonight.csv, row 3" in done.stderr

    client = tamsin.Client.from_cluster(net.folder)
    client.erase_stays([("bob", "7")])
    assert post(net, table + stay("bob", "7")) == {"stored": 2, "unchanged": 2, "suppressed": 2}
    net.erase("site-1", ["anna"], "complete")
    net.settle()
    status = net.persist("site-1", "/v1/status")
    assert (status["records"], status["records_missing"], client.drafts()) == (2, False, [])


def test_the_erasure_of_a_patient_whose_stay_was_refused_opens_a_draft_of_the_stored_copy(
    net: Federation,
) -> None:
    post(declare_unique(net), stay("bob", "V-7781"))
    assert post(net, stay("anna", "V-7781", 81))["stored"] == 0
    net.kill("site-1")
    net.start("site-1").settle()
    net.erase("site-1", ["anna"], "complete")
    client = tamsin.Client.from_cluster(net.folder)
    (draft,) = eventually(client.drafts)
    client.approve_draft(draft["id"])
    eventually(lambda: net.persist("site-1", "/v1/status")["records"] == 0)


def test_a_table_with_one_unique_encounter_under_two_patients_stores_neither(net: Federation) -> None:
    table = stay("a", "5501") + stay("b", "5501", 81)
    assert post(declare_unique(net), table)["under_another_patient"] == [1, 3]
    net.erase("site-1", ["a"], "complete")
    assert post(net, table) == {"stored": 2, "unchanged": 0, "suppressed": 2}


def test_copies_from_before_the_declaration_are_named_and_can_be_sent_again(net: Federation) -> None:
    table = stay("a", "5501") + stay("b", "5501", 81)
    assert post(net, table)["stored"] == 4
    assert post(declare_unique(net), table)["stays_duplicated"] == [1, 3]
    net.lose_disk("site-1")
    net.start("site-1").settle()
    assert post(net, table)["stored"] == 4
    assert not net.persist("site-1", "/v1/status")["records_missing"]


def test_of_loads_that_race_for_a_unique_encounter_one_is_stored(net: Federation) -> None:
    declare_unique(net)
    tables = ["".join(stay(f"p{feed}-{n}", f"V-{n}") for n in range(200)) for feed in range(8)]
    with ThreadPoolExecutor(len(tables)) as pool:
        replies = list(pool.map(lambda table: post(net, table), tables))
    assert sorted(reply["stored"] for reply in replies) == [0] * 7 + [400]
