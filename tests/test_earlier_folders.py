"""Folders that earlier releases wrote open whole, mirrors included.

Each archive in `earlier/` is a throwaway federation, with its keys, as that release left it after a kill.
To add one, run `TAMSIN=THAT_PROGRAM python tests/test_earlier_folders.py COMMIT`.
"""

import shutil
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from archives import Unpacked, pack
from federation import Federation, tamsin

HEADER = "patient_id,encounter_id,hour,HR,SepsisLabel\n"
PLAIN = "".join(f"plain-{n},e,{hour},{70 + n},{n % 2}\n" for n in range(6) for hour in (1, 2))
CORRECTED = "corrected,e,1,91,0\ncorrected,e,2,92,0\n"
KEPT, REMOVED = "whole,kept,1,80,0\n", "whole,removed,1,81,0\n"
RECORDS = 15


def send(net: Federation, rows: str, route: str = "/v1/records") -> dict:
    return net.persist("site-1", route, data=HEADER + rows, headers={"Content-Type": "text/csv"})


def write_archive(release: str, folder: Path) -> None:
    net = Federation(folder, 1, "--shards", 1, "--slices", 1)
    settings = folder / "site-1/site.toml"
    settings.write_text(f'mirror = "{folder / "mirror"}"\n' + settings.read_text())
    try:
        net.start()
        send(net, PLAIN + "corrected,e,1,190,0\nerased,e,1,60,0\n")
        send(net, KEPT + REMOVED, "/v1/stays")
        net.settle()
        net.kill("site-1")
        shutil.copytree(folder / "mirror", folder / "old_mirror")
        net.start("site-1")
        send(net, CORRECTED)
        send(net, "whole,removed,1,withdrawn,0\n", "/v1/stays")
        net.erase("site-1", ["erased"], "complete")
        net.settle()
    finally:
        net.close()
    settings.write_text(settings.read_text().split("\n", 1)[1])
    pack(folder, release)


@pytest.fixture(params=["9c4fe45", "6881317d"])
def net(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Federation]:
    net = Unpacked(tmp_path / "net", request.param)
    settings = net.folder / "site-1/site.toml"
    settings.write_text(f'mirror = "{net.folder / "mirror"}"\n' + settings.read_text())
    yield net
    net.close()


def assert_whole(net: Federation, records: int) -> None:
    net.settle()
    status = net.persist("site-1", "/v1/status")
    assert (status["records"], status["records_missing"]) == (records, False)
    reply = send(net, PLAIN + CORRECTED + KEPT + "erased,e,1,60,0\n")
    assert (reply["stored"], reply["unchanged"], reply["suppressed"]) == (0, RECORDS, 1)
    assert send(net, REMOVED, "/v1/stays")["refused"] == [1]
    assert send(net, REMOVED)["left_out"] == 1
    tamsin("audit", net.folder / "site-1")


def test_a_folder_opens_whole_and_takes_new_records_beside_the_old(net: Federation) -> None:
    assert_whole(net.start(), RECORDS)
    assert send(net, "whole,kept,2,82,0\n")["stored"] == 1
    net.kill("site-1")
    assert_whole(net.start("site-1"), RECORDS + 1)


@pytest.mark.parametrize("folder", ["site-1/data", "mirror"])
@pytest.mark.parametrize("is_old", [False, True], ids=["emptied", "older"])
def test_either_copy_of_the_records_is_enough(net: Federation, folder: str, is_old: bool) -> None:
    shutil.rmtree(net.folder / folder / "records")
    if is_old:
        shutil.copytree(net.folder / "old_mirror/records", net.folder / folder / "records")
    assert_whole(net.start(), RECORDS)


def test_earlier_releases_would_refuse_each_folder_that_this_one_has_written(net: Federation) -> None:
    """They refuse a mark that does not end as theirs did, and a segment that does not begin as theirs did."""
    folders = [net.folder / name for name in ["hub-1/data", "site-1/data", "mirror"]]
    keys = [next(folder.glob("written-by-*")).name.rsplit("-", 1)[1] for folder in folders]
    send(net.start(), "whole,kept,2,82,0\n")
    for folder, key in zip(folders, keys, strict=True):
        assert any(not mark.name.endswith(key) for mark in folder.glob("written-by-*"))
    newer = [file.name for file in net.folder.glob("**/records/*") if b"TRF5" in file.read_bytes()]
    assert newer and not any(name.startswith(("v2-", "v3-", "v4-")) for name in newer)


def test_earlier_releases_would_not_begin_an_audit_of_this_one(net: Federation) -> None:
    """They read no folder until they have parsed a statement with a `layout`."""
    net.start().settle()
    statement = net.persist("site-1", "/v1/audit", json={"nonce": "0" * 64, "pause_loads": False})
    assert "layout" not in statement
    assert statement["site_layout"]["shards"] == 1


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        write_archive(sys.argv[1], Path(scratch) / "net")
