"""An id with more records than a patient may have refuses the whole load, however many requests that takes."""

from collections.abc import Callable
from pathlib import Path

import pandas
import pytest
from federation import Federation, tamsin

from tamsin import Client, TamsinError


def test_a_placeholder_refuses_a_table_before_any_piece_is_stored(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1).start()
    rows = [("anna", "1", 1, None)] + [
        ("TEMP", f"v{n // 100}", n % 100, "2026-01-01") for n in range(250_001)
    ]
    table = pandas.DataFrame(rows, columns=["patient_id", "encounter_id", "hour", "admission_date"])
    table = table.assign(HR=80, SepsisLabel=0)
    table.to_csv(tmp_path / "icu.csv", index=False)
    with pytest.raises(AssertionError, match="is no placeholder"):
        tamsin("load", net.folder / "site-1", tmp_path / "icu.csv", "--accept-implausible")
    with pytest.raises(TamsinError, match="is no placeholder"):
        Client.from_cluster(net.folder).load(table)
    assert net.persist("site-1", "/v1/status")["records"] == 0


@pytest.mark.parametrize("stored", [0, 249_900])
@pytest.mark.parametrize(("ids", "hours"), [(["TEMP"], 5000), (["TEMP", "site-1|TEMP"], 100)])
def test_the_command_counts_stored_records_and_scattered_hours_before_it_stores_any(
    federation: Callable[..., Federation], tmp_path: Path, stored: int, ids: list[str], hours: int
) -> None:
    net = federation(1, "--ids", "local").start()

    def load(first: str, numbers: range) -> None:
        # The command begins a second request at the first date. The hours of each stay run backwards.
        rows = (f"{ids[n % len(ids)]},v{n // hours},{hours - n % hours},80,0,2026-01-01\n" for n in numbers)
        header = "patient_id,encounter_id,hour,HR,SepsisLabel,admission_date\n"
        (tmp_path / "icu.csv").write_text(header + first + "".join(rows))
        tamsin("load", net.folder / "site-1", tmp_path / "icu.csv", "--accept-implausible")

    if stored:
        load("", range(stored))
    with pytest.raises(AssertionError, match=r"nothing was loaded: .* is no placeholder"):
        load("anna,1,1,80,0,\n", range(stored, 250_001))
    assert net.persist("site-1", "/v1/status")["records"] == stored
    # Hours that are sent again do not count.
    load("anna,1,1,80,0,\n", range(max(stored - 500, 0), 250_000))
    assert net.persist("site-1", "/v1/status")["records"] == 250_001


def test_an_erased_placeholder_keeps_nobody_else_out(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1).start()
    Client.from_cluster(net.folder).erase(["TEMP"])
    rows = "".join(f"TEMP,v{n // 100},{n % 100},80,0\n" for n in range(250_001))
    (tmp_path / "icu.csv").write_text(f"patient_id,encounter_id,hour,HR,SepsisLabel\n{rows}anna,1,1,80,0\n")
    tamsin("load", net.folder / "site-1", tmp_path / "icu.csv", "--accept-implausible")
    assert net.persist("site-1", "/v1/status")["records"] == 1


def test_an_erased_stay_does_not_count_towards_the_limit(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1).start()
    (tmp_path / "first.csv").write_text("patient_id,encounter_id,hour,HR,SepsisLabel\nTEMP,v0,0,80,0\n")
    tamsin("load", net.folder / "site-1", tmp_path / "first.csv")
    Client.from_cluster(net.folder).erase_stays([("TEMP", "v0")])
    rows = "".join(f"TEMP,v{n // 5000},{n % 5000},80,0\n" for n in range(250_001))
    (tmp_path / "icu.csv").write_text(f"patient_id,encounter_id,hour,HR,SepsisLabel\n{rows}")
    tamsin("load", net.folder / "site-1", tmp_path / "icu.csv", "--accept-implausible")
    assert net.persist("site-1", "/v1/status")["records"] == 245_001


def test_no_door_takes_an_id_in_disguise(federation: Callable[..., Federation], tmp_path: Path) -> None:
    """The erasure of 0070012 would miss records that were stored under any of these."""
    net = federation(1).start()
    site, path = Client.from_cluster(net.folder), tmp_path / "icu.csv"
    marked = ["'0070012", '"0070012"', "b'0070012'", "=0070012", "“0070012”", "['0070012']", "(0070012)"]
    for spelling in [*marked, "００７００１２", "007\u200b0012", "007\ufffd0012", "007\xad0012"]:
        table = pandas.DataFrame({"patient_id": [spelling], "encounter_id": "1", "hour": 1, "SepsisLabel": 0})
        table.to_csv(path, index=False)
        with pytest.raises(AssertionError, match="the id"):
            tamsin("load", net.folder / "site-1", path)
        with pytest.raises(TamsinError, match="the id"):
            site.load(table)
        with pytest.raises(TamsinError, match="the id"):
            site.erase([spelling])
        assert net.call("site-1", "/v1/links", json={"links": [[spelling, "anna"]]}).status_code == 422
    assert net.persist("site-1", "/v1/status")["records"] == 0
    # A feed that had to respell its encounters would bring erased stays back.
    assert site.load(table.assign(patient_id="anna", encounter_id="'55501")).stored == 1
