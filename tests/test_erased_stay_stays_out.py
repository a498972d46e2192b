"""An erased stay does not come back under another spelling, or under another id of its patient."""

from collections.abc import Callable

import pytest
from federation import Federation
from federation import tamsin as command

import tamsin

TABLE, WHOLE = "/v1/records", "/v1/stays"


@pytest.fixture
def net(federation: Callable[..., Federation]) -> Federation:
    net = federation(1, "--ids", "local").start()
    net.load("site-1", ["somebody"])
    return net


def fate(net: Federation, route: str, patient: str, encounter: str) -> str:
    """What becomes of a stay of one row."""
    rows = f"patient_id,encounter_id,hour,HR,SepsisLabel\n{patient},{encounter},1,80,0\n"
    reply = net.persist("site-1", route, data=rows.encode(), headers={"Content-Type": "text/csv"})
    (name,) = (name for name, count in reply.get("records", reply).items() if count == 1)
    return name


@pytest.mark.parametrize("route", [TABLE, WHOLE])
def test_no_spelling_brings_an_erased_stay_back(net: Federation, route: str) -> None:
    for encounter in ["V-7781  ", "007782", "V-7790", "1"]:
        assert fate(net, route, "anna", encounter) == "stored"
    assert fate(net, route, "anna", "V-7790    ") == "unchanged"
    erased = [("anna", encounter) for encounter in ["V-7781", "007782 ", "1"]]
    tamsin.Client.from_cluster(net.folder).erase_stays(erased)
    for spelling in ["V-7781", "V-7781    ", "\tV-7781\u00a0", "v-7781", "7782", "0000007782", " 1"]:
        assert fate(net, route, "anna", spelling) == "suppressed", spelling
    assert fate(net, route, "anna", "01") == "stored"


def test_other_capitals_and_zeros_bring_no_erased_stay_back(net: Federation) -> None:
    others = {
        "Enc-7781": ["ENC-7781", "enc-7781"],
        "V007782": ["V7782", "v07782"],
        "eX3k9.Tq71": ["EX3K9.TQ71"],
        "Göt-1001": ["GÖT-1001", "göt-01001"],
        "Стац-1001": ["СТАЦ-1001"],
        "Ab-01001": ["AB-1001"],
        "Straße-1001": ["STRASSE-1001"],
        "InpatientStay-01001": ["INPATIENTSTAY-1001", "inpatientstay-001001"],
    }
    for encounter, spellings in others.items():
        fate(net, TABLE, "anna", encounter)
        tamsin.Client.from_cluster(net.folder).erase_stays([("anna", encounter)])
        assert [fate(net, TABLE, "anna", each) for each in spellings] == ["suppressed"] * len(spellings)
    assert fate(net, TABLE, "anna", "V77820") == "stored"


def test_an_odd_spelling_is_kept_out_by_an_empty_disk_and_spares_a_stored_stay(net: Federation) -> None:
    client = tamsin.Client.from_cluster(net.folder)
    for encounter in ["InpatientStay-1001", "inpatientstay-1001"]:
        assert fate(net, TABLE, "anna", encounter) == "stored"
    assert len(client.erase_stays([("anna", "InpatientStay-1001")])) == 1
    assert fate(net, TABLE, "anna", "inpatientstay-1001") == "unchanged"
    command("audit", net.folder / "site-1")
    net.lose_disk("site-1")
    net.start("site-1").settle()
    assert fate(net, TABLE, "anna", "INPATIENTSTAY-1001") == "suppressed"
    assert fate(net, TABLE, "anna", "inpatientstay-1001") == "stored"
    assert fate(net, TABLE, "anna", "INPATIENTSTAY-1002") == "stored"


@pytest.mark.parametrize("route", [TABLE, WHOLE])
def test_only_a_copy_that_an_erasure_spared_comes_back_after_a_loss(net: Federation, route: str) -> None:
    client = tamsin.Client.from_cluster(net.folder)
    for patient, encounter in [("anna-old", "V-7781"), ("anna-old", "V-7790"), ("anna", "V-7781")]:
        assert fate(net, TABLE, patient, encounter) == "stored"
    client.link([["anna-old", "anna"]])
    client.erase_stays([("anna-old", "V-7781"), ("anna-old", "V-7790")])
    net.lose_disk("site-1")
    net.start("site-1").settle()
    assert fate(net, route, "anna", "V-7790") == "suppressed"
    rows = "patient_id,encounter_id,hour,HR,SepsisLabel\nanna,V-7781,1,80,0\nanna,V-7790,1,80,0\n"
    reply = net.persist("site-1", route, data=rows, headers={"Content-Type": "text/csv"})
    assert [reply.get("records", reply)[count] for count in ("stored", "suppressed")] == [1, 1]
    assert client.missing(["anna"]) == [False]
    assert [fate(net, route, "anna", each) for each in ("V-7781", "V-7790")] == ["unchanged", "suppressed"]


def test_an_erased_stay_is_kept_out_under_the_patients_other_ids(net: Federation) -> None:
    stays = {"V-7781": TABLE, "1": TABLE, "first": WHOLE}
    for encounter, route in stays.items():
        fate(net, route, "anna-old", encounter)
    client = tamsin.Client.from_cluster(net.folder)
    client.erase_stays([("anna-old", encounter) for encounter in stays])
    client.link([["anna-old", "anna"]])
    net.kill("site-1")
    net.start("site-1")
    assert fate(net, TABLE, "anna", "V-7781 ") == "suppressed"
    assert fate(net, WHOLE, "anna", "V-7781") == "suppressed"
    assert fate(net, WHOLE, "anna", "first") == "suppressed"
    assert fate(net, TABLE, "anna", "1") == "stored"
    assert fate(net, WHOLE, "bob", "V-7781") == "stored"


@pytest.mark.parametrize("merges", [["anna"], ["national|7"], ["anna", None]])
def test_an_erased_stay_stays_out_of_a_chart_that_was_ever_merged_with_its_own(
    net: Federation, merges: list[str | None]
) -> None:
    command("systems", "declare", net.folder / "site-1", "national")
    net.persist("site-1", "/v1/charts", json={"charts": [{"id": "anna", "numbers": ["national|7"]}]})
    fate(net, TABLE, "emergency", "V-7781")
    tamsin.Client.from_cluster(net.folder).erase_stays([("emergency", "V-7781")])
    for merge in merges:
        charts = [{"id": "emergency", "merged": [merge] if merge else []}]
        net.persist("site-1", "/v1/charts", json={"charts": charts})
    assert [fate(net, TABLE, id, "V-7781") for id in ["anna", "stranger"]] == ["suppressed", "stored"]
