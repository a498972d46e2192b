"""A standby model's answers, as the Python client and the console show them."""

from collections.abc import Callable
from pathlib import Path

import pandas
from browsing import press, region, sign_in
from federation import Federation, tamsin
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
