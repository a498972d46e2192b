"""A call is understood whole, or is refused with nothing done. Where its outcome is unknown, the caller is told so."""

import csv
import json
import ssl
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import date
from pathlib import Path
from typing import Any

import numpy
import pandas
import polars
import pytest
import requests
from federation import TAMSIN, Federation, eventually
from federation import tamsin as run

import tamsin

Make = Callable[..., Federation]
ROWS = {
    "patient_id": ["a", "b", "c", "a"],
    "encounter_id": "1",
    "hour": [1, 1, 1, 2],
    "HR": 80.0,
    "SepsisLabel": 0,
}


@pytest.fixture
def site(federation: Make) -> tamsin.Client:
    return tamsin.Client.from_cluster(federation(1).start().folder)


def test_a_frame_or_a_dictionary_is_not_taken_for_its_headings(site: tamsin.Client) -> None:
    frame = pandas.DataFrame({"old": ["A-1"], "new": ["B-1"]})
    calls: list[Callable[[Any], object]] = [
        site.erase,
        site.preview,
        site.placements,
        site.missing,
        site.erasures,
    ]
    for call in calls:
        for wrong in (frame, frame.to_dict("list"), "A-1", [7]):
            with pytest.raises(TypeError):
                call(wrong)
    calls = [site.link, site.withdraw_links, site.erase_stays, site.preview_stays]
    for call in calls:
        for wrong in (frame, polars.DataFrame(frame), frame.to_dict("records")):
            with pytest.raises(TypeError):
                call(wrong)
    with pytest.raises(TypeError):
        site.registry("opt-out").send({"Person-12": ["A-1"]}, first=True)
    site.link(frame.to_numpy())
    assert [one.identifiers for one in site.preview(frame["old"])] == [2]


def test_a_missing_date_of_birth_is_no_date(site: tamsin.Client) -> None:
    def reach(number: int, missing: Any) -> int:
        order = None if isinstance(missing, str) else missing
        site.assert_charts(
            [
                tamsin.Chart(f"a{number}", [f"n{number}"], birth_date=date(1950, 3, 4), sex="female"),
                tamsin.Chart(f"b{number}", [f"n{number}"], (), (), missing, "female", order),
            ]
        )
        return site.preview([f"n{number}"])[0].identifiers

    spellings = [None, pandas.NaT, pandas.NA, numpy.nan, numpy.datetime64("NaT", "s"), "NULL", "NaT"]
    assert len({reach(*each) for each in enumerate(spellings)}) == 1


def test_a_refused_request_keeps_none_of_its_links(site: tamsin.Client) -> None:
    site.link([[f"{group}-{n}" for n in range(40)] for group in "xy"])
    pairs = [[f"a-{n}", f"b-{n}"] for n in range(12_000)]
    with pytest.raises(tamsin.TamsinError, match="row 12001"):
        site.link([*pairs, ["x-1", "y-1"]])
    assert site.preview(["a-0"])[0].identifiers == 1


# These have 54,000 pairs, which is more than one ledger write takes.
PERSONS = [[f"p{person}-{n}" for n in range(10)] for person in range(1_200)]


@pytest.mark.parametrize(
    ("route", "last_row", "refusal"),
    [
        ("/v1/links", ["x-1", "y-1"], (422, "row 1201")),
        ("/v1/links?restore=true", ["x-2", "y-2"], (422, "row 1201")),
        ("/v1/links", [person[3] for person in PERSONS[::180]], (422, "row 1")),
        ("/v1/links/withdraw", ["erased", "other"], (409, "row 1201")),
    ],
)
def test_nor_does_one_that_needs_several_writes(
    federation: Make, route: str, last_row: list[str], refusal: tuple[int, str]
) -> None:
    net = federation(1).start()
    site = tamsin.Client.from_cluster(net.folder)
    site.link([PERSONS[0][:2], *([f"{group}-{n}" for n in range(40)] for group in "xy")])
    site.withdraw_links([["x-2", "y-2"]])
    net.erase("site-1", ["erased"])
    links = {"links": [*PERSONS, last_row]}
    (reply,) = eventually(
        lambda: [r for r in [net.call("site-1", route, json=links)] if r.status_code != 503]
    )
    assert [person.identifiers for person in site.preview(["p0-0", "p1199-0", "x-1"])] == [2, 1, 40]
    assert (reply.status_code, reply.json()["detail"].partition(":")[0]) == refusal


def test_nor_does_one_whose_last_rows_join_all_its_people(federation: Make) -> None:
    net = federation(1).start()
    links = {"links": PERSONS + [[person[0], "M0000042"] for person in PERSONS]}
    (reply,) = eventually(
        lambda: [r for r in [net.call("site-1", "/v1/links", json=links)] if r.status_code != 503]
    )
    assert reply.status_code == 422
    assert tamsin.Client.from_cluster(net.folder).preview(["p0-0"])[0].identifiers == 1


@pytest.mark.parametrize("killed", [None, "site-1", "hub-1"])
def test_a_long_request_stands_whole_once_its_first_row_does(federation: Make, killed: str | None) -> None:
    net = federation(2).start()
    persons = [[f"p{person}-{n}" for n in range(20)] for person in range(800)]
    first, second = ([f"{group}-{n}" for n in range(40)] for group in "xy")

    def identifiers(row: list[str]) -> int:
        return net.persist("site-2", "/v1/erasures/preview", json={"patient_ids": row[:1]})["patients"][0][
            "identifiers"
        ]

    net.persist("site-1", "/v1/links", json={"links": [first]})
    with ThreadPoolExecutor() as pool:
        sending = pool.submit(
            net.call, "site-1", "/v1/links", json={"links": [*persons, [first[1], second[1]]]}
        )
        eventually(lambda: identifiers(persons[0]) > 1)
        if killed:
            net.kill(killed)
            net.start(killed)
        assert [identifiers(row) for row in (persons[-1], persons[400], first)] == [20, 20, 41]
        assert net.call("site-2", "/v1/links", json={"links": [second]}).status_code == 422
        assert killed or sending.result().ok


def test_a_long_request_is_not_refused_for_a_row_that_stays_withdrawn(federation: Make) -> None:
    net = federation(1).start()
    site = tamsin.Client.from_cluster(net.folder)
    site.link([[f"{group}-{n}" for n in range(40)] for group in "xy"])
    site.withdraw_links([["x-2", "y-2"]])
    reply = net.persist("site-1", "/v1/links", json={"links": [*PERSONS, ["new", "x-2", "y-2"]]})
    assert reply["withdrawn"] == [1201]
    assert [person.identifiers for person in site.preview(["p0-0", "p1199-0", "x-1"])] == [10, 10, 40]


def test_every_part_of_a_long_list_is_checked_before_the_first_is_applied(
    site: tamsin.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(tamsin.client, "_MAX_IDS", 2)
    with pytest.raises(tamsin.TamsinError, match="system"):
        site.link([["a", "b"], ["c", "unheard-of|1"]])
    with pytest.raises(tamsin.TamsinError, match="system"):
        site.assert_charts([tamsin.Chart("a", merged=["b"]), tamsin.Chart("c", ["unheard-of|1"])])
    with pytest.raises(tamsin.TamsinError, match="same chart"):
        site.assert_charts([tamsin.Chart("a", merged=["b"]), tamsin.Chart("a", ["n"])])
    for bad in ("unheard-of|1", "412345.0"):
        with pytest.raises(tamsin.TamsinError, match="row 1"):
            site.erase(["a", "b", bad])
    assert site.preview(["a"]) == [tamsin.Forecast("not_found", 1, 0)]


@pytest.mark.parametrize("padding", ["", " "])
def test_two_dates_of_a_stay_refuse_a_frame_that_goes_in_pieces(
    site: tamsin.Client, monkeypatch: pytest.MonkeyPatch, padding: str
) -> None:
    monkeypatch.setattr(tamsin.client, "_LOAD_ROWS", 2)
    dates = [date(2024, 3, 1)] * 3 + [date(2014, 3, 1)]
    encounters = ["1", "1", "1", f"1{padding}"]
    with pytest.raises(tamsin.TamsinError, match="row 4, column admission_date"):
        site.load(polars.DataFrame({**ROWS, "encounter_id": encounters, "admission_date": dates}))
    assert site.status()["records"] == 0


def test_a_frames_types_are_read_as_they_are_meant_or_refused(site: tamsin.Client) -> None:
    frame = pandas.DataFrame(ROWS)
    for call in (site.load, site.predict_frame):
        with pytest.raises(tamsin.TamsinError, match="column hour: the column's type is a duration"):
            call(frame.assign(hour=pandas.to_timedelta(frame["hour"], "h").astype("timedelta64[s]")))
    with pytest.raises(tamsin.TamsinError, match="32-bit float"):
        site.load(frame.assign(admission_date=numpy.float32(20240317)))
    assert site.load(frame.assign(admission_date=numpy.float32("nan"))).stored == 4
    for kind in (polars.Categorical, polars.Enum(["a", "b", "c"])):
        assert site.load(polars.DataFrame(ROWS).cast({"patient_id": kind})).unchanged == 4


def test_a_503_says_that_the_request_may_have_been_carried_out(federation: Make) -> None:
    net = federation(1).start("site-1")
    reply = net.call("site-1", "/v1/erasures", json={"patient_ids": ["a"]})
    assert reply.status_code == 503 and "may have been carried out" in reply.json()["detail"]
    assert (
        "carried out" not in net.call("site-1", "/v1/predict", json={"hours": [{"hour": 1, "HR": 80}]}).text
    )


@pytest.mark.parametrize("failure", [ssl.SSLEOFError(), TimeoutError()])
def test_the_python_client_tries_again_if_a_connection_breaks(
    site: tamsin.Client, monkeypatch: pytest.MonkeyPatch, failure: Exception
) -> None:
    def fail_once(*_: object) -> None:
        monkeypatch.undo()
        raise failure

    monkeypatch.setattr(ssl.SSLSocket, "recv_into", fail_once)
    assert site.status()["site"] == "site-1"


def test_a_certificate_that_is_not_trusted_is_final(federation: Make) -> None:
    with pytest.raises(requests.exceptions.SSLError):
        tamsin.Client(federation(1).start().url("site-1"), token="none").status()


def test_a_prediction_takes_the_cells_of_a_frame(site: tamsin.Client) -> None:
    ids = [f"p{n}" for n in range(400)]
    site.load(pandas.DataFrame({**ROWS, "patient_id": ids, "hour": 1, "SepsisLabel": [0, 1] * 200}))
    site.settle()
    cells = {"hour": numpy.int64(1), "HR": numpy.float32(92), "Temp": pandas.NA}
    assert site.predict([cells]) == site.predict([{"hour": 1, "HR": 92.0}])


def test_an_unknown_state_to_wait_for_erases_nobody(site: tamsin.Client) -> None:
    site.load(pandas.DataFrame(ROWS))
    unknown: Any = "purged"
    with pytest.raises(ValueError, match="fenced"):
        site.erase(["a"], wait=unknown)
    with pytest.raises(ValueError, match="fenced"):
        site.erase_stays([("b", "1")], wait=unknown)
    assert site.status()["records"] == len(ROWS["hour"])


def test_a_netrc_file_does_not_replace_the_token(
    site: tamsin.Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "netrc").write_text("default login anonymous password guest")
    monkeypatch.setenv("NETRC", str(tmp_path / "netrc"))
    assert site.load(pandas.DataFrame(ROWS)).stored == len(ROWS["hour"])


def test_a_withdrawal_in_parts_names_only_the_rows_that_are_linked_at_its_end(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1, "--ids", "local").start()
    site = tamsin.Client.from_cluster(net.folder)
    strangers = [[f"site-1|a-{number}", f"site-1|b-{number}"] for number in range(26_000)]
    for name in "python", "command":
        x, y, z, u, v, w = (f"site-1|{name}-{letter}" for letter in "xyzuvw")
        site.link([[x, y], [x, z], [z, y], [u, v], [u, w], [w, v]])
        rows = [[x, y], [u, v], *strangers, [x, z]]
        if name == "python":
            assert site.withdraw_links(rows) == [1]
        else:
            (tmp_path / "links.csv").write_text("".join(",".join(ids) + "\n" for ids in rows))
            command = [TAMSIN, "link", net.folder, tmp_path / "links.csv", "--withdraw", "--json"]
            done = subprocess.run(command, capture_output=True, text=True, check=False)
            assert done.returncode == 4, done.stderr
            assert json.loads(done.stdout)["still_linked"] == [2]


def test_a_long_table_gives_one_risk_to_a_stay_under_two_spellings(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1, "--ids", "local").start()
    net.load("site-1", [f"MRN-{number}" for number in range(200)])
    net.settle()
    others = "".join(f"p-{number},1,1,80,37\n" for number in range(600))
    table = f"patient_id,encounter_id,hour,HR,Temp\nanna,1,1,130,39.5\n{others}site-1|anna,1,2,130,\n"
    (tmp_path / "ward.csv").write_text(table)
    printed = csv.DictReader(run("predict", net.folder / "site-1", tmp_path / "ward.csv").splitlines())
    risks = {line["patient_id"]: float(line["risk"]) for line in printed}
    whole = net.persist("site-1", "/v1/predict/batch", data=table, headers={"Content-Type": "text/csv"})
    assert (len(risks), risks["site-1|anna"]) == (602, pytest.approx(whole["risks"][-1]))
