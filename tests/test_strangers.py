"""Nobody is erased on a guess, and whoever waits in a draft can be seen beforehand and decided."""

import json
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from federation import TAMSIN, Federation, eventually, tamsin

ANNA = {"birth_date": "1950-03-04", "sex": "female"}
BOB = {"birth_date": "1988-11-23", "sex": "male"}
HERS, URI = "national|4010232137", "https://fhir.nhs.uk/Id/nhs-number"


@pytest.fixture
def net(federation: Callable[..., Federation]) -> Federation:
    net = federation(3, "--ids", "local").start()
    tamsin("systems", "declare", net.folder / "site-1", "national")
    net.load("site-1", ["bystander"])
    return net


def send(net: Federation, id: str, traits: dict, *numbers: str) -> dict:
    chart = {"id": id, "numbers": numbers} | traits
    return net.persist(id.split("|")[0], "/v1/charts", json={"charts": [chart]})


def admit(net: Federation, id: str, traits: dict, *numbers: str) -> dict:
    net.load(id.split("|")[0], [id])
    return send(net, id, traits, *numbers)


def erased(net: Federation, *ids: str) -> list[bool]:
    found = net.persist("site-1", "/v1/erasures/find", json={"patient_ids": ids})["erasures"]
    return [bool(erasure) for erasure in found]


def drafts(net: Federation, site: str = "site-1") -> list[dict]:
    return net.persist(site, "/v1/drafts")["drafts"]


def run(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([TAMSIN, *map(str, arguments)], capture_output=True, text=True, check=False)


def test_a_chart_erases_nobody_even_if_its_sender_may_erase(net: Federation) -> None:
    admit(net, "site-1|anna", ANNA, HERS)
    net.erase("site-1", [HERS])
    reply = admit(net, "site-2|anna", ANNA, HERS)
    assert (reply["erasures"], len(reply["drafts"])) == ([], 1)
    assert erased(net, "site-2|anna") == [False]
    eventually(lambda: net.persist("site-2", "/v1/status")["patients_set_aside"] == 1)


@pytest.mark.parametrize("declared", [["--joins-nobody"], []])
def test_a_system_that_another_hospital_uses_is_nobodys_own(net: Federation, declared: list[str]) -> None:
    tamsin("systems", "declare", net.folder / "site-1", URI, *declared)
    admit(net, "site-1|anna", ANNA, f"{URI}|his")
    admit(net, "site-2|bob", BOB, f"{URI}|his")
    net.erase("site-1", [f"{URI}|his"])
    assert erased(net, "site-1|anna", "site-2|bob") == [False, False]
    assert len(drafts(net)) == 2


@pytest.mark.parametrize("how", ["confirmed", "loaded elsewhere", "its own"])
def test_records_under_a_charts_number_go_with_it_only_in_its_hospitals_own_system(
    net: Federation, how: str
) -> None:
    tamsin("systems", "declare", net.folder / "site-1", URI, "--joins-nobody")
    admit(net, "site-1|anna", ANNA, f"{URI}|7")
    net.load("site-2" if how == "loaded elsewhere" else "site-1", [f"{URI}|7"])
    if how == "confirmed":
        tamsin("systems", "declare", net.folder / "site-3", URI)
    net.erase("site-1", ["anna"])
    assert erased(net, f"{URI}|7") == [how == "its own"]
    assert len(drafts(net)) == (how != "its own")


def test_only_a_new_case_opens_a_cancelled_draft_again(net: Federation) -> None:
    def ask(site: str, case: str | None) -> list[str]:
        net.persist(site, "/v1/erasures", json={"patient_ids": [HERS], "reference": case})
        return [draft["id"] for draft in drafts(net)]

    admit(net, "site-1|anna", ANNA, HERS)
    assert ask("site-1", "DSR-1") == []
    (draft,) = admit(net, "site-2|bob", BOB, HERS)["drafts"]
    net.persist("site-1", f"/v1/drafts/{draft}/cancel", json={})
    assert [ask("site-1", "DSR-1"), ask("site-1", None), ask("site-3", "DSR-1")] == [[], [], []]
    assert len(ask("site-1", "DSR-2")) == 1


def test_a_preview_counts_the_charts_that_would_wait(net: Federation) -> None:
    for id in ["site-1|anna", "site-2|anna", "site-2|duplicate"]:
        admit(net, id, ANNA, HERS)
    preview = net.persist("site-3", "/v1/erasures/preview", json={"patient_ids": [HERS]})
    (patient,) = preview["patients"]
    assert (patient["forecast"], patient["hospitals"], patient["would_wait"]) == ("found", 2, 3)
    assert "3 charts" in tamsin("erase", net.folder / "site-3", HERS, "--dry-run")


def test_a_registrys_list_waits_if_it_would_set_much_of_a_hospital_aside(
    net: Federation, tmp_path: Path
) -> None:
    ids = {f"{kind}-{serial}": f"national|{serial + 1}" for kind in "ab" for serial in range(300)}
    net.load("site-2", list(ids))
    charts = [{"id": id, "numbers": [number]} | ANNA for id, number in ids.items()]
    net.persist("site-2", "/v1/charts", json={"charts": charts})
    file = tmp_path / "list.csv"
    file.write_text("patient_id\n" + "".join(f"{number}\n" for number in set(ids.values())))
    done = run("registry", "send", net.folder / "site-1", "opt-out", file, "--first")
    assert (done.returncode, "600 of the 600" in done.stderr) == (4, True), done.stderr
    assert erased(net, "national|1") == [False]


@pytest.mark.parametrize("others", [0, 26_000])
def test_an_index_names_the_people_whom_earlier_links_join(
    net: Federation, tmp_path: Path, others: int
) -> None:
    """With so many others, the two are sent in different requests."""
    net.persist("site-1", "/v1/links", json={"links": [["site-1|anna", "site-2|bob"], ["carl", "site-3|carl"]]})
    rest = "".join(f"site-1|p{serial},site-2|p{serial}\n" for serial in range(others))
    file = tmp_path / "index.csv"
    file.write_text(f"site-1|anna,{HERS}\nsite-1|carl,national|5\n{rest}site-2|bob,national|6\n")
    done = run("link", net.folder / "site-1", file, "--json")
    assert (done.returncode, json.loads(done.stdout)["joined"]) == (4, [[1, 3 + others]])
    net.persist("site-1", "/v1/links/withdraw", json={"links": [["site-1|anna", "site-2|bob"]]})
    tamsin("link", net.folder / "site-1", file)


def test_each_draft_says_why_it_waits(net: Federation) -> None:
    admit(net, "site-1|anna", ANNA, HERS)
    admit(net, "site-2|bob", BOB, HERS)
    admit(net, "site-1|duplicate", ANNA, HERS)
    admit(net, "site-3|anna", ANNA, HERS)
    send(net, "site-3|anna", ANNA)
    net.erase("site-1", ["anna"])
    net.persist("site-1", "/v1/links", json={"links": [["anna", "site-3|later"]]})
    has, contested = "its chart has the erased patient's number in national", "another chart with that number"
    whys = [draft["why_drafted"] for draft in drafts(net)]
    assert sorted(whys) == [
        "it was linked to the erased patient, which was said only after the request; its date of birth cannot "
        "be compared with the patient's",
        f"{has}; it DIFFERS from the patient's chart in sex and date of birth; {contested} contradicts it",
        f"{has}; the dates of birth agree; its hospital has another such chart, and has not merged the two; "
        f"{contested} contradicts it",
        "its chart shared a number in national with the erased patient, until a hospital took that number off "
        f"a chart; the dates of birth agree; {contested} contradicts it",
    ]
    assert whys[0] in tamsin("drafts", "show", net.folder / "site-1", drafts(net)[0]["id"])


def test_the_first_day_of_1970_shows_no_two_charts_to_be_one_persons(net: Federation) -> None:
    for id in ["site-1|anna", "site-2|berta"]:
        admit(net, id, {"birth_date": "1970-01-01"}, HERS)
    net.erase("site-1", ["anna"])
    assert (erased(net, "site-2|berta"), len(drafts(net))) == ([False], 1)


def test_a_chart_that_is_linked_to_a_waiting_list_is_not_cleared_for_a_file(net: Federation) -> None:
    assert net.call("site-1", "/v1/erasures", json={"patient_ids": [HERS], "draft_only": True}).status_code == 409
    admit(net, "site-1|anna", ANNA, HERS)
    reply = net.persist("site-1", "/v1/model/inputs/clearance", json={"patient_ids": ["anna", "bystander"]})
    assert reply["cleared"] == [False, True]
