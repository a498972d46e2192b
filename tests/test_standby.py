"""What the Python client and the console show of a standby model, and whom it keeps from being loaded."""

from collections.abc import Callable
from pathlib import Path

import pandas
import pytest
from browsing import press, region, sign_in
from federation import PATIENCE_SECONDS, Federation, eventually, tamsin
from playwright.sync_api import Page, expect

from tamsin import Client


def test_the_client_and_the_console_say_that_a_standby_answers(
    federation: Callable[..., Federation], page: Page, tmp_path: Path
) -> None:
    # A federation without records has no model of its own.
    net = federation(1).start()
    tamsin("synth", tmp_path / "public", "--sites", 1, "--records", 20_000)
    (records,) = (tmp_path / "public").glob("site-1.*")
    tamsin("standby", "install", net.folder, records)

    client = Client.from_cluster(net.folder)
    single = client.predict([{"hour": 1, "HR": 118.0}])
    assert (single.shards_serving, [warning.code for warning in single.warnings]) == (0, ["standby_model"])
    frame = pandas.DataFrame({"patient_id": ["a"], "encounter_id": ["1"], "hour": [1], "HR": [118.0]})
    table = client.predict_frame(frame)
    assert table.risks == [single.risk]
    assert [(warning.code, warning.rows) for warning in table.warnings] == [("standby_model", [1])]

    sign_in(page, net, net.token("site-1"))
    press(page, "link", "Network")
    expect(region(page, "Sepsis risks come from the standby model")).to_contain_text("less accurate")
    tamsin("standby", "remove", net.folder)
    expect(page.get_by_text("come from the standby model")).to_have_count(0)


def test_a_site_loads_no_patient_of_its_standby_even_while_that_cannot_be_read(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1).start()
    header = "patient_id,encounter_id,hour,HR,Temp,SepsisLabel\n"
    # These hours have too few values for a stay to be recognised by them.
    rows = [
        f"own-{n},1,{hour},{70 + (n + hour) % 30},{36.5 + n % 7 / 10},{int(n % 12 == 0 and hour > 20)}\n"
        for n in range(240)
        for hour in range(1, 31)
    ]
    (tmp_path / "own.csv").write_text(header + "".join(rows))
    tamsin("standby", "install", net.folder, tmp_path / "own.csv")

    def assert_refused(row: str) -> None:
        reply = net.call("site-1", "/v1/records", data=header + row, headers={"Content-Type": "text/csv"})
        assert reply.status_code == 422 and "standby" in reply.text, reply.text

    assert_refused(rows[0])
    assert_refused("own-5,readmission,1,80,37,0\n")
    # The command begins a second request at the first date.
    dated = header.replace("\n", ",admission_date\n") + "first,1,1,80,37,0,\nown-5,2,1,80,37,0,2026-01-01\n"
    (tmp_path / "dated.csv").write_text(dated)
    with pytest.raises(AssertionError, match="nothing was loaded: patient 2 .* standby"):
        tamsin("load", net.folder / "site-1", tmp_path / "dated.csv")
    assert net.persist("site-1", "/v1/status")["records"] == 0
    net.load("site-1", ["somebody-else"])

    file = net.folder / "site-1/standby.json"
    assert "own-5" not in file.read_text()
    file.write_text("damaged")
    eventually(lambda: "standby.json is damaged" in net.call("site-1", "/v1/status").text)
    assert_refused(rows[0])

    tamsin("standby", "remove", net.folder)
    eventually(lambda: "standby.json is damaged" not in net.call("site-1", "/v1/status").text)
    net.load("site-1", ["own-5"])


def test_a_standbys_stay_under_another_id_refuses_a_table_before_any_piece_is_stored(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1).start()
    panel = "O2Sat,SBP,MAP,DBP,Resp,pH,Glucose,Lactate,WBC,Platelets"
    header = f"patient_id,encounter_id,hour,HR,Temp,{panel},SepsisLabel,admission_date\n"

    def stay(patient: str, n: int, date: str = "") -> str:
        """Only its ninth hour has enough values for the stay to be recognised."""
        results = {9: f"97,120,85,70,18,7.4,110,1.2,9,{100 + n}"}
        return "".join(
            f"{patient},1,{hour},{70 + (n + hour) % 30},37,{results.get(hour, ',' * 9)},"
            f"{int(n % 12 == 0 and hour > 20)},{date}\n"
            for hour in range(1, 31)
        )

    def load(n: int) -> None:
        # The command begins a second request at the first date.
        (tmp_path / "icu.csv").write_text(header + stay("anna", 300) + stay("bob", n, "2026-01-01"))
        tamsin("load", net.folder / "site-1", tmp_path / "icu.csv")

    (tmp_path / "own.csv").write_text(header + "".join(stay(f"own-{n}", n) for n in range(240)))
    tamsin("standby", "install", net.folder, tmp_path / "own.csv")
    with pytest.raises(AssertionError, match=r"nothing was loaded: record 31 .* standby"):
        load(5)
    assert net.persist("site-1", "/v1/status")["records"] == 0
    load(301)
    assert net.persist("site-1", "/v1/status")["records"] == 60


def test_a_copied_standby_is_cleared_without_the_pause_between_checks(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net, patients = federation(1).start(), 1_100 * PATIENCE_SECONDS
    rows = (f"public-{n},1,1,{70 + n % 30},{int(n % 12 == 0)}\n" for n in range(patients))
    (tmp_path / "public.csv").write_text("patient_id,encounter_id,hour,HR,SepsisLabel\n" + "".join(rows))
    tamsin("standby", "install", net.folder, tmp_path / "public.csv")
    net.kill("site-1")
    (mark := net.folder / "site-1/standby-unchecked").touch()
    net.start("site-1")
    eventually(lambda: not mark.exists())
