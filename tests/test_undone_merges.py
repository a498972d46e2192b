"""A merge that was undone since a backup stays undone after every node is restored."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest
from federation import Federation, eventually
from test_lost_requests import erasure_of


def send_chart(net: Federation, day: int, chart: dict[str, object]) -> None:
    net.persist(
        "site-1", "/v1/charts", json={"charts": [{**chart, "updated_at": f"2025-01-0{day}T00:00:00Z"}]}
    )


def identifiers(net: Federation) -> int:
    (anna,) = net.persist("site-1", "/v1/erasures/preview", json={"patient_ids": ["anna"]})["patients"]
    return int(anna["identifiers"])


@pytest.mark.parametrize(
    "with_logs", [("site-1", "site-2", "site-3"), ("site-2", "site-3")], ids=["all", "others"]
)
@pytest.mark.parametrize("number", ["bob", "mrn-7"])
def test_the_keepers_give_back_the_undoing_of_a_merge_by_record_number(
    federation: Callable[..., Federation], tmp_path: Path, number: str, with_logs: tuple[str, ...]
) -> None:
    net = federation(3, "--ids", "local", "--lease", "2s").start()
    net.load("site-1", ["anna", "bob", "other"])
    if number != "bob":
        net.persist("site-1", "/v1/links", json={"links": [["bob", number]]})
    send_chart(net, 1, {"id": "anna", "merged": [number]})
    assert identifiers(net) > 1
    net.settle()
    net.close()
    for node in net.nodes:
        shutil.copytree(net.folder / node / "data", tmp_path / "backup" / node)
    send_chart(net.start(), 2, {"id": "anna"})
    assert identifiers(net) == 1
    net.close()

    for node in net.nodes:
        data = net.folder / node / "data"
        newer = data.rename(tmp_path / node)
        shutil.copytree(tmp_path / "backup" / node, data)
        for kept in ("office", "recovery-log") if node in with_logs else ():
            shutil.rmtree(data / kept)
            shutil.copytree(newer / kept, data / kept)
    net.start()
    eventually(lambda: "tamsin recover" in net.call("site-2", "/v1/status").text)
    for site in net.sites:
        net.call(site, "/v1/recovery", json={})
    net.erase("site-1", ["anna"], "fenced")
    assert not erasure_of(net, "bob")
