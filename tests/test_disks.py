"""A site whose disks fill up, are not mounted, or go back in time."""

import os
import re
import shutil
import signal
import sqlite3
import subprocess
import time
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

import pytest
from federation import Federation, eventually, tamsin


def fill(disk):
    subprocess.run(["cp", "/dev/zero", disk / "filler"], capture_output=True, check=False)
    assert shutil.disk_usage(disk).free == 0
    return disk / "filler"


def set_mirror(net, folder):
    settings = net.folder / "site-1/site.toml"
    settings.write_text(f'mirror = "{folder}"\n' + settings.read_text())


def status(net):
    return net.call("site-1", "/v1/status").json()


def ask(net, reference):
    net.persist("site-1", "/v1/erasures", json={"patient_ids": [f"of-{reference}"], "reference": reference})


def references(net):
    return set(re.findall(r"DSR-\d", tamsin("trail", net.folder / "site-1")))


def test_a_site_without_a_mirror_keeps_a_reference_when_it_loses_its_disk(federation):
    net = federation(1, "--lease", "1s").start()
    ask(net, "DSR-1")
    net.kill("site-1")
    shutil.rmtree(net.folder / "site-1/data")
    net.start("site-1")
    ask(net, "DSR-2")
    assert references(net) == {"DSR-1", "DSR-2"}


def set_limit(net, above):
    with open(net.folder / "site-1/site.toml", "a") as settings:
        settings.write(f"[approval]\nabove = {above}\n")


def test_a_site_goes_by_the_trail_that_it_took_back_onto_a_nearly_full_disk(federation, tmp_path, mount):
    net = federation(1, "--lease", "1s")
    set_limit(net, 1)
    data = mount(net.folder / "site-1/data")
    net.start().persist("site-1", "/v1/drafts")
    draft = eventually(
        lambda: net.call("site-1", "/v1/erasures", json={"patient_ids": ["a", "b"]}).json().get("draft")
    )
    net.kill("site-1")
    backup = shutil.copytree(data / "office", tmp_path / "backup")
    net.start("site-1")
    ask(net, "DSR-1")
    net.persist("site-1", f"/v1/drafts/{draft}/cancel", json={})
    net.kill("site-1")
    shutil.rmtree(data / "office")
    shutil.copytree(backup, data / "office")
    # The trail sets 12 MiB aside, and with less than 8 MiB left its routine events wait in memory.
    filler = fill(data)
    os.truncate(filler, filler.stat().st_size - (16 << 20))

    net.start("site-1")
    assert net.persist("site-1", "/v1/drafts")["drafts"] == []
    assert [each.get("reference") for each in net.persist("site-1", "/v1/erasures")["erasures"]] == ["DSR-1"]
    assert net.persist("site-1", "/v1/erasures/preview", json={"patient_ids": ["c"]})["needs_approval"]


def restart_on_a_full_disk(net, data):
    """The event of the start then waits in memory. Returns the file that fills the disk."""
    net.kill("site-1")
    filler = fill(data)
    os.truncate(filler, filler.stat().st_size - (4 << 20))
    net.start("site-1").persist("site-1", "/v1/drafts")
    return filler


def test_a_cancellation_is_not_confirmed_while_a_full_disk_keeps_it_from_the_ledger(federation, mount):
    net = federation(1, "--lease", "1s")
    set_limit(net, 1)
    data = mount(net.folder / "site-1/data")
    net.start()
    draft = eventually(
        lambda: net.call("site-1", "/v1/erasures", json={"patient_ids": ["a", "b"]}).json().get("draft")
    )
    filler = restart_on_a_full_disk(net, data)

    def is_cancelled_here():
        assert net.call("site-1", f"/v1/drafts/{draft}/cancel", json={}).status_code == 503
        return net.persist("site-1", "/v1/drafts")["drafts"] == []

    eventually(is_cancelled_here)
    filler.unlink()
    net.persist("site-1", f"/v1/drafts/{draft}/cancel", json={})


def test_a_reference_that_a_full_disk_took_outlasts_that_disk(federation, mount):
    net = federation(1, "--lease", "1s")
    data = mount(net.folder / "site-1/data")
    filler = restart_on_a_full_disk(net.start(), data)
    ask(net, "DSR-1")
    net.kill("site-1")
    filler.unlink()
    shutil.rmtree(data / "office")
    net.start("site-1")
    assert net.persist("site-1", "/v1/erasures")["erasures"][0].get("reference") == "DSR-1"


def test_events_that_waited_for_a_full_disk_come_back_without_taking_its_reserve(federation, tmp_path, mount):
    net = federation(1, "--lease", "1s")
    data = mount(net.folder / "site-1/data")
    ask(net.start(), "DSR-1")
    filler = restart_on_a_full_disk(net, data)
    ask(net, "DSR-2")
    net.kill("site-1")
    net.start("site-1").persist("site-1", "/v1/drafts")
    ask(net, "DSR-3")
    net.kill("site-1")
    with closing(
        sqlite3.connect(shutil.copytree(data / "office", tmp_path / "copy") / "audit-trail.sqlite")
    ) as copy:
        assert copy.execute(
            "SELECT count(*) FROM events WHERE json_extract(json, '$.action') = 'started'"
        ).fetchone() == (1,)

    filler.unlink()
    net.start("site-1").persist("site-1", "/v1/drafts")
    actions = [event["action"] for event in net.persist("site-1", "/v1/audit-trail/latest")["events"]]
    assert actions.count("started") == 4 and "gap" not in actions


def test_a_request_that_is_taken_back_onto_a_nearly_full_disk_is_written_there(federation, tmp_path, mount):
    net = federation(1, "--lease", "1s")
    data = mount(net.folder / "site-1/data")
    net.start().kill("site-1")
    shutil.copytree(data / "office", tmp_path / "old")
    ask(net.start("site-1"), "DSR-1")
    eventually(lambda: net.persist("site-1", "/v1/audit-trail/latest")["is_witnessed"])
    net.kill("site-1")
    shutil.rmtree(data / "office")
    shutil.copytree(tmp_path / "old", data / "office")
    filler = fill(data)
    os.truncate(filler, filler.stat().st_size - (4 << 20))
    assert net.start("site-1").persist("site-1", "/v1/erasures")["erasures"][0]["reference"] == "DSR-1"
    net.kill("site-1")
    with closing(
        sqlite3.connect(shutil.copytree(data / "office", tmp_path / "copy") / "audit-trail.sqlite")
    ) as copy:
        assert copy.execute("SELECT count(*) FROM events WHERE json LIKE '%DSR-1%'").fetchone() == (1,)


def test_a_site_that_cannot_open_its_trail_erases_but_tells_nothing_from_it(federation):
    net = federation(1, "--lease", "1s")
    set_limit(net, 5)
    net.start().load("site-1", ["a", "b"])
    ask(net, "DSR-1")
    net.kill("site-1")
    office = net.folder / "site-1/data/office"
    shutil.rmtree(office)
    office.write_text("not a folder")
    net.start("site-1")

    def is_erased():
        assert net.call("site-1", "/v1/erasures", json={"patient_ids": ["a"]}).status_code == 503
        return status(net)["records"] == 8

    eventually(is_erased)
    assert net.call("site-1", "/v1/erasures").status_code == 503
    office.unlink()
    assert "DSR-1" in [each.get("reference") for each in net.persist("site-1", "/v1/erasures")["erasures"]]


def test_a_damaged_deposit_hides_no_other_and_lifts_no_limit(federation) -> None:
    net = federation(1, "--lease", "1s")
    set_limit(net, 2000)
    net.start()
    for case, patients in (("EARLIER", ["first"]), ("DAMAGED", [f"many-{number}" for number in range(1999)])):
        net.persist("site-1", "/v1/erasures?wait=complete", json={"patient_ids": patients, "reference": case})
    net.lose_disk("site-1")
    # Only the long list's deposit and its packed request are long stretches that do not compress. Both rot.
    segment = max(
        (net.folder / "hub-1/data/ledger/archive").glob("*.log"), key=lambda path: path.stat().st_size
    )
    sound = segment.read_bytes()
    places = [
        at + 8000 for at in range(0, len(sound), 4000) if len(zlib.compress(sound[at : at + 16000])) >= 16000
    ]

    def overwrite(six_bytes: bytes | None) -> None:
        """With `None`, it puts the sound bytes back."""
        with open(segment, "r+b") as file:
            for place in places:
                file.seek(place)
                file.write(six_bytes or sound[place : place + 6])

    def cases() -> list[str | None]:
        found = net.persist("site-1", "/v1/erasures/find", json={"patient_ids": ["first", "many-0"]})
        return [erasure["reference"] for erasure in found["erasures"]]

    overwrite(b"rotten")
    for _ in range(2):
        net.start("site-1")
        assert cases() == ["EARLIER", None]
        assert net.call("site-1", "/v1/erasures", json={"patient_ids": ["one-more"]}).status_code == 409
        net.kill("site-1")
    net.start("site-1")
    assert cases() == ["EARLIER", None]
    overwrite(None)
    eventually(lambda: cases() == ["EARLIER", "DAMAGED"])


def test_a_damaged_deposit_keeps_no_emptied_site_from_taking_requests(federation):
    net = federation(1, "--lease", "1s")
    set_limit(net, 5)
    net.start().lose_disk("site-1")
    # Nearly all of the ledger is now the deposits of that site.
    segment = max(
        (net.folder / "hub-1/data/ledger/archive").glob("*.log"), key=lambda path: path.stat().st_size
    )
    with open(segment, "r+b") as file:
        file.seek(segment.stat().st_size // 2)
        file.write(b"rotten")
    net.start("site-1")
    request = lambda: net.call("site-1", "/v1/erasures", json={"patient_ids": ["a"]})
    assert eventually(lambda: ((reply := request()).ok or "damaged" in reply.text) and [reply])[0].ok


@pytest.mark.parametrize("missing", ["data", "mirror", "bound data"])
def test_a_site_does_not_start_without_a_disk_that_it_had(federation, tmp_path, mount, missing):
    net = federation(1)
    site = net.folder / "site-1"
    point = tmp_path / "second-disk" if missing == "mirror" else site / "data"
    mount(point, tmp_path if missing == "bound data" else None)
    if missing == "mirror":
        set_mirror(net, point / "tamsin")
    net.start("site-1").kill("site-1")
    subprocess.run(["umount", point], check=True)
    if missing == "mirror":
        shutil.rmtree(site / "data")

    net.launch("site-1")
    eventually(lambda: net.processes["site-1"].poll() is not None or net.call("site-1", "/healthz").ok)
    assert net.processes["site-1"].poll() == 1
    del net.processes["site-1"]
    refusal = (net.folder / "site-1.log").read_text().splitlines()[-1]
    assert f"not mounted at {point}" in refusal and not list(point.iterdir())

    Path(re.search(r"delete (\S+)", refusal)[1]).unlink()
    net.start("site-1")


def test_a_node_outlives_a_log_that_cannot_be_written(federation):
    net = federation(1)
    for node in net.nodes:
        (net.folder / f"{node}.log").symlink_to("/dev/full")
        net.launch(node)
    has_ended = lambda: any(process.poll() is not None for process in net.processes.values())
    eventually(lambda: has_ended() or net.call("site-1", "/v1/erasures", json={"patient_ids": ["a"]}).ok)
    assert not has_ended()


def test_a_full_mirror_shows_in_the_metrics_and_the_status(federation, tmp_path, mount):
    net = federation(1)
    set_mirror(net, mount(tmp_path / "second-disk") / "tamsin")
    net.start().load("site-1", ["a"])
    fill(tmp_path / "second-disk")
    metrics = net.call("site-1", "/metrics").text
    assert int(re.search(r"^tamsin_disk_free_bytes (\d+)", metrics, re.MULTILINE)[1]) < 1 << 20
    assert "second-disk" in status(net)["trouble"]


def test_a_trail_that_could_not_be_opened_is_opened_later(federation):
    net = federation(1, "--lease", "1s").start()
    ask(net, "DSR-1")
    net.kill("site-1")
    office = net.folder / "site-1/data/office"
    away = office.rename(office.with_name("away"))
    office.write_text("not a folder")
    net.start("site-1")
    eventually(lambda: "audit trail" in (status(net).get("trouble") or ""))
    link = office.with_name("link")
    link.symlink_to(away)
    link.replace(office)

    ask(net, "DSR-2")
    (first,) = net.erase("site-1", ["of-DSR-1"])
    assert net.persist("site-1", f"/v1/erasures/{first}")["reference"] == "DSR-1"
    assert "gap" not in tamsin("trail", net.folder / "site-1")


@contextmanager
def hanging(net: Federation, call: str, file: Path, calls: Path) -> Iterator[None]:
    """Makes one system call of site-1 on one file hang, and lists each try in `calls`."""
    hang = ["-P", file, "-e", f"trace={call}", "-e", f"inject={call}:delay_enter=1000s"]
    site = net.processes["site-1"].pid
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", calls, "-p", str(site), *hang])
    try:
        threads = Path(f"/proc/{site}/task")
        eventually(
            lambda: all("TracerPid:\t0" not in (it / "status").read_text() for it in threads.iterdir())
        )
        yield
    finally:
        tracer.kill()
        tracer.wait()


def test_a_site_tells_its_status_while_its_disk_hangs_in_a_recovery(federation, tmp_path) -> None:
    net = federation(1, "--lease", "1s").start()
    net.settle()
    draft = net.folder / "site-1/data/recovery-log/configuration.new"
    with hanging(net, "fsync", draft, tmp_path / "calls"):
        net.kill("hub-1")
        shutil.rmtree(net.folder / "hub-1/data")
        net.start("hub-1")
        eventually(lambda: "tamsin recover" in str(status(net)))
        assert net.call("site-1", "/v1/recovery", json={}).ok
        eventually(lambda: "fsync(" in (tmp_path / "calls").read_text())
        assert not status(net)["settled"]
    net.settle()


def test_a_crash_and_a_lost_ledger_cost_no_records_of_a_request_that_nobody_saved(
    federation, tmp_path
) -> None:
    net = federation(1, "--lease", "1s").start()
    net.load("site-1", [f"patient-{number}" for number in range(40)])
    net.erase("site-1", ["patient-0"], wait="complete")
    net.settle()
    before = status(net)
    notes = net.folder / "site-1/data/recovery-log/notes"
    with ThreadPoolExecutor() as pool, hanging(net, "pwrite64", notes, tmp_path / "calls"):
        request = pool.submit(net.call, "site-1", "/v1/erasures", json={"patient_ids": ["patient-4"]})
        # The patient leaves the model although the recovery log hangs.
        eventually(lambda: status(net)["model_version"] not in (None, before["model_version"]))
        # A purge that did not wait would take far less than this.
        time.sleep(1)
        net.kill("hub-1")
        os.kill(net.processes["site-1"].pid, signal.SIGKILL)
    assert request.exception() or not request.result().ok
    net.kill("site-1")
    shutil.rmtree(net.folder / "hub-1/data")
    net.start()
    eventually(lambda: "tamsin recover" in str(status(net)))
    tamsin("recover", net.folder)
    net.settle()
    after = status(net)
    assert (after["records_missing"], after["records"]) == (False, before["records"])
