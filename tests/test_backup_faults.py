"""A backup that exits with 0 is whole, and a restore neither loses nor erases in silence."""

import contextlib
import fcntl
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from archives import Unpacked
from federation import TAMSIN, Federation, eventually, tamsin
from test_backups import (
    HUB,
    SITE,
    attempt,
    back_up,
    back_up_as_earlier_releases_did,
    entries_of,
    expect_records,
    files_of,
    lose_data,
    recover,
    restore,
)
from test_disks import ask, fill, references, set_mirror, status
from test_disks_in_doubt import cut_power, roll_back_in_place, take_snapshot

TRAIL = "office/audit-trail.sqlite"
CSV = {"Content-Type": "text/csv"}
USER = 4321


@pytest.fixture
def shelf(tmp_path: Path) -> Path:
    (tmp_path / "backups").mkdir()
    return tmp_path / "backups"


@pytest.fixture
def mirror(tmp_path: Path) -> Path:
    return tmp_path / "mirror"


def started(federation, mirror: Path | None = None) -> Federation:
    """One site with two patients of eight records each."""
    net = federation(1, "--lease", "1s")
    if mirror:
        set_mirror(net, mirror)
    net.start().load(SITE, ["a", "b"])
    await_stamp(net)
    return net


def await_stamp(net: Federation) -> None:
    """Only then does the site vouch for its list of what it has confirmed."""
    eventually((net.folder / SITE / "data/recovery-log/stamp").exists)


def ask_for_forty(net: Federation, *copies: Path) -> set[str]:
    """Returns their cases, once those have left the write-ahead log of each copy of the trail."""
    cases = [f"CASE-{number:02}" for number in range(40)]
    for case in cases:
        ask(net, case)
    eventually(lambda: all(cases[-1].encode() in (copy / TRAIL).read_bytes() for copy in copies))
    return set(cases)


def cases_in_trail(net: Federation) -> set[str]:
    eventually(lambda: net.call(SITE, "/v1/audit-trail").ok)
    return set(re.findall(r"CASE-\d\d", tamsin("trail", net.folder / SITE)))


def rot_trail(copy: Path, case: str) -> None:
    """Zeroes the page that has this case."""
    with open(copy / TRAIL, "r+b") as file:
        file.seek(file.read().index(case.encode()) // 1024 * 1024)
        file.write(bytes(1024))


def rot_records(copy: Path) -> None:
    """Leaves only zeros, as an erasure does."""
    for segment in (copy / "records").glob("v*"):
        segment.write_bytes(bytes(segment.stat().st_size))


@contextlib.contextmanager
def held_for_a_backup(office: Path) -> Iterator[None]:
    """The site makes no checkpoint meanwhile."""
    folder = os.open(office, os.O_RDONLY)
    try:
        fcntl.flock(folder, fcntl.LOCK_SH)
        yield
    finally:
        os.close(folder)


def lose_both_disks(net: Federation, mirror: Path) -> None:
    lose_data(net, SITE)
    shutil.rmtree(mirror)


def test_a_backup_takes_from_the_mirror_what_has_rotted_in_data(federation, mirror, shelf) -> None:
    net = started(federation, mirror)
    cases = ask_for_forty(net, data := net.folder / SITE / "data")
    net.kill(SITE)
    rot_trail(data, "CASE-10")
    rot_records(data)
    done = attempt("backup", net.folder / SITE, shelf)
    assert done.returncode == 0 and "is damaged" in done.stderr
    lose_both_disks(net, mirror)
    restore(net, shelf)
    expect_records(net, 16)
    assert cases_in_trail(net) == cases


@pytest.mark.parametrize("rot", [lambda data: rot_trail(data, "CASE-10"), rot_records])
def test_a_backup_of_a_rotten_only_copy_fails_and_deletes_nothing(federation, shelf, rot) -> None:
    net = started(federation)
    ask_for_forty(net, data := net.folder / SITE / "data")
    sound = back_up(net, shelf)
    net.kill(SITE)
    rot(data)
    done = attempt("backup", net.folder / SITE, shelf, "--keep", "1")
    assert done.returncode == 1 and "damaged" in done.stderr
    assert all(path.exists() for path in sound.values())
    lose_data(net, SITE)
    restore(net, shelf)
    expect_records(net, 16)


def test_a_backup_fails_if_it_cannot_tell_what_lies_among_the_keys(federation, shelf) -> None:
    folder = started(federation).folder / SITE
    (folder / "dangling").symlink_to("nowhere")
    assert attempt("backup", folder, shelf).returncode == 0
    (folder / "unreadable.key").symlink_to("unreadable.key")
    done = attempt("backup", folder, shelf)
    assert done.returncode != 0 and "unreadable.key" in done.stderr


def test_a_backup_fails_if_the_trails_file_is_gone(federation, shelf) -> None:
    folder = started(federation).folder / SITE
    for file in folder.glob(f"data/{TRAIL}*"):
        file.unlink()
    done = attempt("backup", folder, shelf, "--no-records")
    assert done.returncode == 1 and "trail's file is gone" in done.stderr


def test_a_backup_mends_the_recovery_log_from_its_spare(federation, shelf) -> None:
    net = started(federation)
    ask(net, "DSR-1")
    net.kill(SITE)
    notes = net.folder / SITE / "data/recovery-log/notes"
    notes.write_bytes(bytes(len(sound := notes.read_bytes())))
    assert entries_of(back_up(net, shelf)["trail"])["data/office/recovery-log/notes"] == sound


def test_a_backup_has_what_only_the_mirror_has_after_data_was_replaced(federation, mirror, shelf) -> None:
    net = started(federation, mirror)
    trail = back_up(net, shelf, "--no-records")["trail"]
    ask(net, "DSR-1")
    lose_data(net, SITE)
    tamsin("restore", net.folder / SITE, trail)
    newest = back_up(net, shelf)["data"]
    lose_both_disks(net, mirror)
    restore(net, newest)
    expect_records(net, 16)
    assert references(net) == {"DSR-1"}


def test_no_backup_that_lacks_records_replaces_or_hides_one_that_has_them(federation, shelf) -> None:
    net = started(federation)
    whole = back_up(net, shelf)["data"]
    net.kill(SITE)
    shutil.rmtree(net.folder / SITE / "data/records")
    expect_records(net.start(SITE), 0, are_missing=True)
    back_up(net, shelf)
    for flags in ([], ["--no-records"]):
        done = attempt("backup", net.folder / SITE, shelf, "--keep", "1", *flags)
        assert done.returncode == 1 and whole.name in done.stderr and whole.exists()
    restore(net, shelf)
    expect_records(net, 16)
    await_stamp(net)
    newest = back_up(net, shelf, "--keep", "1")["data"]
    assert list(shelf.glob("*-data.tar")) == [newest]


@pytest.mark.parametrize("is_running", [False, True])
def test_no_backup_of_a_disk_that_went_back_replaces_one_from_after_its_snapshot(
    federation, shelf, tmp_path, is_running
) -> None:
    net = started(federation)
    net.kill(SITE)
    take_snapshot(data := net.folder / SITE / "data", tmp_path / "snapshot")
    net.start(SITE).load(SITE, ["c"])
    whole = back_up(net, shelf)["data"]
    cut_power(net)
    roll_back_in_place(data, tmp_path / "snapshot")
    if is_running:
        net.start(SITE)
        eventually(lambda: not (data / "stamp").exists())
    for _ in range(2):
        done = attempt("backup", net.folder / SITE, shelf, "--keep", "1")
        assert done.returncode == 1 and whole.name in done.stderr and whole.exists()
    lose_data(net, SITE)
    restore(net, shelf)
    expect_records(net.start(HUB), 24)
    eventually(lambda: attempt("backup", net.folder / SITE, shelf, "--keep", "1").returncode == 0)
    assert len(list(shelf.glob("*-data.tar"))) == 1


def test_a_reboot_alone_keeps_no_old_backup(federation, shelf) -> None:
    net = started(federation)
    back_up(net, shelf)
    cut_power(net)
    net.start(SITE)
    eventually(lambda: not (net.folder / SITE / "data/stamp").exists())
    newest = back_up(net, shelf, "--keep", "1")["data"]
    assert list(shelf.glob("*-data.tar")) == [newest]


def test_a_removed_hospital_that_was_restored_deletes_its_old_backups(federation, shelf) -> None:
    net = federation(2, "--lease", "1s").start()
    net.load(SITE, ["a", "b"])
    tamsin("remove", net.folder / "site-2", SITE, "--yes")
    whole = back_up(net, shelf)
    lose_data(net, SITE)
    tamsin("restore", net.folder / SITE, whole["data"])
    assert attempt("backup", net.folder / SITE, shelf, "--keep", "1").returncode == 1
    net.start(SITE)
    eventually(lambda: attempt("backup", net.folder / SITE, shelf, "--keep", "1").returncode == 0)
    assert len(list(shelf.glob("*-data.tar"))) == 1


def test_a_rotten_frame_in_the_log_of_the_trail_hides_no_request(federation, shelf) -> None:
    net = started(federation)
    cases = ask_for_forty(net, data := net.folder / SITE / "data")
    cases |= (later := {f"CASE-{number}" for number in range(40, 50)})
    with held_for_a_backup(data / "office"):
        for case in sorted(later):
            ask(net, case)
        net.kill(SITE)
    with open(data / f"{TRAIL}-wal", "r+b") as log:
        log.seek(log.read().index(b"CASE-42"))
        log.write(b"c")
    done = attempt("backup", net.folder / SITE, shelf)
    assert done.returncode == 1 and "is damaged" in done.stderr
    assert cases_in_trail(net.start(SITE)) == cases


def test_rot_in_the_last_commit_of_the_trails_log_hides_no_request(federation) -> None:
    """It looks like a torn write, so the line must come back from the trail's second copy."""
    net = started(federation)
    data = net.folder / SITE / "data"
    with held_for_a_backup(data / "office"):
        ask(net, "CASE-01")
        ask(net, "CASE-02")
        net.kill(SITE)
    with open(data / f"{TRAIL}-wal", "r+b") as log:
        log.seek(log.read().index(b"CASE-02"))
        log.write(b"c")
    assert cases_in_trail(net.start(SITE)) == {"CASE-01", "CASE-02"}


@pytest.mark.parametrize("name", ["heads", "configuration"])
def test_a_backup_does_not_replace_one_that_has_heard_later_of_the_ledger(federation, shelf, name) -> None:
    net = started(federation)
    net.kill(SITE)
    data = net.folder / SITE / "data"
    files = [data / log / name for log in ("recovery-log", "office/recovery-log")]
    earlier = files[0].read_bytes()
    net.start(SITE).settle()
    tamsin("lease", net.folder / SITE, "2s")
    net.erase(SITE, ["a"], "complete")
    net.kill(SITE)
    newer = back_up(net, shelf, "--no-records")["trail"]
    for file in (*files, *data.glob(f"recovery-log/{name}.spare")):
        file.write_bytes(earlier)
    back_up(net, shelf, "--no-records", "--keep", "1")
    assert newer.exists()


def test_folders_on_disks_of_their_own_are_served_audited_and_backed_up(federation, shelf) -> None:
    net = started(federation)
    net.kill(SITE)
    for folder in ("office", "records", "checkpoints"):
        (net.folder / SITE / "data" / folder / "lost+found").mkdir(0o700)
    expect_records(net.start(SITE), 16)
    tamsin("audit", net.folder / SITE)
    back_up(net, shelf)
    (net.folder / SITE / "data/records/lost+found/#12").write_text("records")
    assert "lost+found/#12" in attempt("audit", net.folder / SITE).stdout


def test_an_earlier_releases_backup_of_records_is_restored_beside_a_later_one(federation, shelf) -> None:
    net = started(federation)
    back_up_as_earlier_releases_did(net, shelf)
    lose_data(net, SITE)
    expect_records(net.start(SITE), 0, are_missing=True)
    back_up(net, shelf)
    restore(net, shelf)
    expect_records(net, 16)


def test_keep_deletes_an_earlier_releases_records_and_names_what_it_cannot_read(federation, shelf) -> None:
    net = started(federation)
    back_up_as_earlier_releases_did(net, shelf)
    (unreadable := shelf / f"{SITE}-20000101T000000-data.tar").write_text("no tar file")
    done = attempt("backup", net.folder / SITE, shelf, "--keep", "1")
    assert done.returncode == 1 and unreadable.name in done.stderr
    (newest,) = set(shelf.glob("*-data.tar")) - {unreadable}
    assert "backup.json" in entries_of(newest)


def signalled(name: str, call: str, step: int, *arguments: Path | str) -> int:
    """The exit code of a command that gets this signal at one of its system calls."""
    tracer = ["strace", "-o", "/dev/null", "-e", f"inject=/^{call}:signal={name}:when={step}"]
    return subprocess.run([*tracer, TAMSIN, *arguments], capture_output=True, check=False).returncode


@pytest.mark.parametrize("name", ["INT", "TERM"])
def test_an_interrupted_backup_leaves_nothing_unfinished(federation, shelf, name) -> None:
    net = started(federation)
    # The second backup to get its name is the trail's, and by then the records are copied.
    assert signalled(name, "rename", 2, "backup", net.folder / SITE, shelf) >= 0
    assert all(path.is_file() for path in shelf.iterdir())


@pytest.mark.parametrize("is_roots", [False, True])
def test_what_a_killed_backup_of_roots_has_left_stops_no_nightly_job(federation, shelf, is_roots) -> None:
    """An earlier release left it to root."""
    if os.geteuid() != 0:
        pytest.skip("needs the right to give files away")
    net = started(federation)
    net.kill(SITE)
    os.chown(shelf, 0 if is_roots else USER, USER)
    assert signalled("KILL", "rename", 2, "backup", net.folder / SITE, shelf) == -signal.SIGKILL
    assert list(shelf.glob("*.unfinished/records/v*"))
    os.chown(shelf, USER, USER)
    shutil.copy(TAMSIN, shelf.with_name("tamsin"))
    subprocess.run(["chown", "-R", f"{USER}:{USER}", net.folder], check=True)
    # Only root may enter the folders above the test's own, so the job is given that under another name.
    job = (
        f"mount --bind {shelf.parent} /mnt && chmod 755 /mnt && setpriv --reuid {USER} --regid {USER} "
        f"--clear-groups /mnt/tamsin backup /mnt/{net.folder.name}/{SITE} /mnt/backups --no-records --keep 7"
    )
    done = subprocess.run(["unshare", "--mount", "sh", "-c", job], capture_output=True, text=True, check=False)
    assert list(shelf.glob("*-trail.tar")), done.stderr
    if is_roots:
        assert done.returncode == 1 and "may hold patients' records" in done.stderr
    else:
        assert done.returncode == 0 and not list(shelf.glob("*unfinished*"))


@pytest.mark.parametrize("is_sandbox", [True, False])
def test_a_backup_needs_a_real_bind_mount_and_not_a_sandboxs(federation, shelf, tmp_path, is_sandbox) -> None:
    net = federation(1, "--lease", "1s").start(HUB)
    (linked := tmp_path / "big disk").mkdir()
    (other := tmp_path / "other").mkdir()
    (net.folder / SITE / "data").symlink_to(linked)
    # systemd binds each of ReadWritePaths onto itself, over whatever is mounted there.
    mounts = f"mount --bind '{linked if is_sandbox else other}' '{linked}' && mount --bind '{linked}' '{linked}'"
    net.wrapper = ("unshare", "--mount", "sh", "-c", f'{mounts} && exec "$@"', "-")
    net.start(SITE).load(SITE, ["a"])
    done = attempt("backup", net.folder / SITE, shelf)
    assert (done.returncode, "not mounted" in done.stderr) == ((0, False) if is_sandbox else (1, True))


@pytest.mark.parametrize(("node", "has_keys"), [(HUB, True), (SITE, True), (SITE, False)])
def test_no_node_starts_from_the_moment_its_restore_begins(federation, shelf, node, has_keys) -> None:
    net = started(federation)
    backups, folder = back_up(net, shelf, node=node), net.folder / node
    lose_data(net, node)
    if has_keys:
        killer = ["-P", backups["data"], "-e", "inject=read:signal=KILL"]
    else:
        (folder / "secret.key").unlink()
        killer = ["-e", "inject=/^rename:signal=KILL:when=2"]
    command = ["strace", "-o", "/dev/null", *killer, TAMSIN, "restore", folder, shelf]
    assert subprocess.run(command, capture_output=True, check=False).returncode == -signal.SIGKILL
    assert (folder / "data/restore-under-way").exists()
    assert "`tamsin restore` again" in attempt("run", folder).stderr


def test_a_hub_gets_its_fullest_ledger_and_not_its_newest(federation, shelf) -> None:
    net = started(federation)
    back_up(net, shelf, "--no-records")
    (erasure,) = net.erase(SITE, ["a"], "complete")
    fullest = back_up(net, shelf, node=HUB)["data"]
    lose_data(net, HUB, SITE)
    net.start().load(SITE, ["c"])
    back_up(net, shelf, node=HUB)
    lose_data(net, HUB, SITE)
    assert fullest.name in tamsin("restore", net.folder / HUB, shelf)
    restore(net, shelf)
    assert net.start(HUB).persist(SITE, f"/v1/erasures/{erasure}")["state"] == "complete"


def test_a_recovered_ledger_wins_and_two_that_each_lack_an_erasure_are_both_named(federation, shelf) -> None:
    net = started(federation)
    for patient in "cdefgh":
        net.erase(SITE, [patient], "complete")
    back_up(net, shelf, node=HUB)
    lose_data(net, HUB)
    recover(net.start(HUB))
    recovered = back_up(net, shelf, node=HUB)["data"]
    lose_data(net, HUB, SITE)
    assert recovered.name in tamsin("restore", net.folder / HUB, shelf, "--dry-run")
    net.start().erase(SITE, ["another"], "complete")
    rival = back_up(net, shelf, node=HUB)["data"]
    net.kill(HUB)
    before = files_of(net.folder / HUB)
    done = attempt("restore", net.folder / HUB, shelf)
    assert done.returncode == 1 and recovered.name in done.stderr and rival.name in done.stderr
    assert files_of(net.folder / HUB) == before


@pytest.mark.parametrize("is_by_command", [True, False])
def test_a_restore_of_every_node_assumes_a_loss_though_the_hub_was_backed_up_last(
    federation, shelf, is_by_command
) -> None:
    net = started(federation)
    tamsin("retention", net.folder / SITE, "--years", 10, "--yes")
    for node in (SITE, HUB):
        net.kill(node)
        back_up(net, shelf, node=node)
        shutil.copytree(net.folder / node / "data", shelf / node)
    net.start().persist(SITE, "/v1/drafts")
    tamsin("retention", net.folder / SITE, "--lift", "--yes")
    net.load(SITE, ["c"])
    lose_data(net, SITE, HUB)
    for node in (SITE, HUB):
        if is_by_command:
            tamsin("restore", net.folder / node, shelf)
        else:
            shutil.copytree(shelf / node, net.folder / node / "data")
    expect_records(net.start(), 16, are_missing=True)
    assert "unwitnessed" in tamsin("trail", net.folder / SITE)
    tamsin("missing", net.folder / SITE, "--write-off-all")
    expect_records(net, 16)
    assert "suspended" in status(net)["trouble"]


@pytest.fixture
def with_standby(federation, tmp_path) -> tuple[Federation, str]:
    """Two hospitals, of which the first has a standby, and one of that standby's patients."""
    net = federation(2, "--lease", "1s", "--ids", "shared").start()
    tamsin("synth", tmp_path / "public", "--sites", 1, "--records", 20_000, "--format", "csv")
    (records,) = (tmp_path / "public").glob("site-1.*")
    tamsin("standby", "install", net.folder / SITE, records)
    net.load(SITE, ["a", "b"])
    for stamp in ("data/stamp", "standby-stamp/stamp"):
        eventually((net.folder / SITE / stamp).exists)
    header, first = records.read_text().splitlines()[:2]
    return net, first.split(",")[header.split(",").index("patient_id")].strip('"')


def standby_answers(net: Federation) -> bool:
    return "standby_model" in net.call(SITE, "/v1/predict", json={"hours": [{"hour": 1, "HR": 90}]}).text


def test_no_backup_has_a_standby_and_a_restore_says_so(with_standby, shelf) -> None:
    net, _ = with_standby
    assert "keys/standby.json" not in entries_of(back_up(net, shelf)["keys"])
    lose_data(net, SITE, HUB)
    shutil.rmtree(net.folder / SITE)
    assert "tamsin standby install" in restore(net, shelf)
    assert not standby_answers(net)


@pytest.mark.parametrize("is_erased", [True, False])
@pytest.mark.parametrize("left_out", [(), ("data",), ("data", "standby-stamp")], ids=len)
def test_the_standby_of_a_copied_folder_is_silent_until_a_hub_clears_it(
    with_standby, shelf, is_erased, left_out
) -> None:
    net, patient = with_standby
    net.kill(SITE)
    shutil.copytree(folder := net.folder / SITE, shelf / SITE)
    if is_erased:
        net.erase("site-2", [patient], "complete")
    net.kill(HUB)
    shutil.rmtree(folder)
    shutil.copytree(shelf / SITE, folder, ignore=shutil.ignore_patterns(*left_out))
    net.witness(SITE).unlink()
    for _ in ("first start", "restart"):
        assert not standby_answers(net.start(SITE))
        net.kill(SITE)
    net.start(SITE, HUB)
    eventually(lambda: not (folder / ("standby.json" if is_erased else "standby-unchecked")).exists())
    net.kill(HUB)
    net.kill(SITE)
    assert standby_answers(net.start(SITE)) != is_erased


def test_a_rollback_in_place_silences_a_standby_that_the_site_had_removed(with_standby) -> None:
    net, patient = with_standby
    model = (file := net.folder / SITE / "standby.json").read_bytes()
    net.erase(SITE, [patient])
    net.kill(HUB)
    net.kill(SITE)
    file.write_bytes(model)
    for _ in ("first start", "restart"):
        assert not standby_answers(net.start(SITE))
        assert "copied or restored" in str(status(net))
        net.kill(SITE)


def test_an_erasure_removes_a_standby_whose_file_cannot_be_read_just_then(with_standby) -> None:
    net, patient = with_standby
    eventually(lambda: status(net).get("standby"))
    (file := net.folder / SITE / "standby.json").write_text("damaged")
    assert (net.folder / SITE / "standby-stamp" / file.name).exists()
    eventually(lambda: "standby.json is damaged" in str(status(net)))
    net.erase(SITE, [patient])
    assert not list((net.folder / SITE).rglob(file.name))


def test_an_erasure_elsewhere_that_changes_no_model_removes_the_standby(with_standby) -> None:
    net, patient = with_standby
    net.settle()
    eventually(lambda: "standby_loaded" in tamsin("trail", net.folder / SITE))
    net.erase("site-2", [patient], "complete")
    eventually(lambda: not (net.folder / SITE / "standby.json").exists())


def test_a_loss_that_could_not_be_saved_is_saved_later(federation) -> None:
    net = started(federation)
    net.kill(SITE)
    shutil.rmtree((data := net.folder / SITE / "data") / "records")
    (in_the_way := data / "recovery-log/losses.new").mkdir()
    expect_records(net.start(SITE), 0, are_missing=True)
    assert not (data / "recovery-log/losses").exists()
    in_the_way.rmdir()
    eventually((data / "recovery-log/losses").exists)


def test_each_line_comes_from_whichever_damaged_copy_has_it(federation, mirror) -> None:
    net = started(federation, mirror)
    cases = ask_for_forty(net, data := net.folder / SITE / "data", mirror)
    net.kill(SITE)
    rot_trail(data, "CASE-10")
    rot_trail(mirror, "CASE-30")
    assert cases_in_trail(net.start(SITE)) == cases


def test_a_damaged_backup_with_a_damaged_trail_in_it_restores_twice(federation, mirror) -> None:
    """Release 0718e156 made such backups, and a restore puts them in a folder that is named after them."""
    net = started(federation, mirror)
    cases = ask_for_forty(net, data := net.folder / SITE / "data")
    net.kill(SITE)
    rot_trail(data, "CASE-10")
    backup = shutil.copytree(data / "office", mirror.with_name("backup"))
    shutil.copytree(data / "office", backup / "damaged-1", ignore=shutil.ignore_patterns("recovery-log", "w*"))
    for _ in range(2):
        shutil.copytree(backup, data / "office/restored-label")
        assert cases_in_trail(net.start(SITE)) == cases
        net.settle()
        assert "pass" in tamsin("audit", net.folder / SITE).lower()
        net.kill(SITE)


@pytest.mark.parametrize("has_reserve", [True, False])
def test_no_request_is_lost_for_a_full_mirror(federation, mirror, mount, has_reserve) -> None:
    """The mirror's recovery log gives the requests back. If it had no room, the trail halts for an officer."""
    net = started(federation, mount(mirror))
    if not has_reserve:
        for file in (mirror / "office/recovery-log").iterdir():
            os.truncate(file, file.stat().st_size)
    filler = fill(mirror)
    erasures = net.erase(SITE, [f"patient-{number}" for number in range(2_000)])
    lose_data(net, HUB, SITE)
    filler.unlink()
    net.start()
    if has_reserve:
        assert None not in net.persist(SITE, "/v1/erasures/lookup", json={"ids": erasures})["erasures"]
    else:
        eventually(lambda: net.call(SITE, "/v1/recovery/lost").json().get("lost"))


def test_the_backups_of_0718e156_restore_every_node(tmp_path, shelf) -> None:
    """That release made them while its nodes ran, the hub's last. One of three patients had been erased."""
    net = Unpacked(tmp_path / "net", "0718e156-backups")
    try:
        for node in net.nodes:
            settings = {file: file.read_text() for file in (net.folder / node).iterdir()}
            shutil.rmtree(net.folder / node)
            tamsin("restore", net.folder / node, net.folder / "backups")
            for file, text in settings.items():
                file.write_text(text)
        expect_records(net.start(), 16, are_missing=True)
        assert references(net) == {"DSR-1"}
        (erasure,) = net.persist(SITE, "/v1/erasures")["erasures"]
        assert (erasure["state"], erasure["outcome"]) == ("complete", "erased")
        tamsin("missing", net.folder / SITE, "--write-off-all")
        await_stamp(net)
        newest = back_up(net, net.folder / "backups", "--keep", "1")["data"]
        assert list((net.folder / "backups").glob(f"{SITE}-*-data.tar")) == [newest]
    finally:
        net.close()
