"""`tamsin backup` and `tamsin restore`, on real nodes."""

import configparser
import hashlib
import io
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import tarfile
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from archives import ARCHIVES, Unpacked
from federation import ROOT, TAMSIN, Federation, eventually, tamsin
from test_disks import ask, fill, references, set_mirror, status

SITE, HUB = "site-1", "hub-1"


@pytest.fixture
def shelf(tmp_path: Path) -> Path:
    """The folder that keeps the backups."""
    (tmp_path / "backups").mkdir()
    return tmp_path / "backups"


@pytest.fixture
def net(federation) -> Federation:
    """One site with two patients of eight records each."""
    net = federation(1, "--lease", "1s").start()
    net.load(SITE, ["a", "b"])
    return net


def back_up(net: Federation, shelf: Path, *flags: str, node: str = SITE) -> dict[str, Path]:
    """Returns the new backup of each kind."""
    said = tamsin("backup", net.folder / node, shelf, *flags)
    return {kind: Path(path) for path, kind in re.findall(r"Wrote (\S+-(\w+)\.tar)", said)}


def restore(net: Federation, *arguments: Path | str, node: str = SITE) -> str:
    if node in net.processes:
        net.kill(node)
    said = tamsin("restore", net.folder / node, *arguments)
    net.start(node)
    return said


def lose_data(net: Federation, *nodes: str) -> None:
    """Also the machines' memory is lost."""
    for node in nodes:
        if node in net.processes:
            net.kill(node)
    for node in nodes:
        shutil.rmtree(net.folder / node / "data")
        net.witness(node).unlink(missing_ok=True)


def files_of(folder: Path) -> dict[Path, bytes | bool]:
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


def refusal(net: Federation, *arguments: Path | str) -> str:
    """What a restore of the stopped site says, which must fail and change nothing."""
    if SITE in net.processes:
        net.kill(SITE)
    before = files_of(net.folder / SITE)
    done = attempt("restore", net.folder / SITE, *arguments)
    assert done.returncode == 1, done.stdout
    assert files_of(net.folder / SITE) == before
    return done.stderr


def attempt(*arguments: Path | str) -> subprocess.CompletedProcess:
    return subprocess.run([TAMSIN, *arguments], capture_output=True, text=True, check=False)


def expect_records(net: Federation, count: int, are_missing: bool = False) -> None:
    net.settle(SITE)
    assert (status(net)["records"], status(net)["records_missing"]) == (count, are_missing)


def entries_of(backup: Path) -> dict[str, bytes]:
    with tarfile.open(backup) as archive:
        return {entry.name: archive.extractfile(entry).read() for entry in archive if entry.isfile()}


def repack(backup: Path, entries: dict[str, bytes]) -> None:
    with tarfile.open(backup, "w") as archive:
        for name, content in entries.items():
            entry = tarfile.TarInfo(name)
            entry.size = len(content)
            archive.addfile(entry, io.BytesIO(content))
    checksum = hashlib.sha256(backup.read_bytes()).hexdigest()
    backup.with_suffix(".tar.sha256").write_text(f"{checksum}  {backup.name}\n")


def run_shell(net: Federation, commands: str, shelf: Path, node: str = SITE) -> None:
    """Runs commands that are meant for an installed node. The test stands in for systemd."""
    script = "systemctl() { :; }\n" + commands.replace("/var/lib/tamsin", str(net.folder))
    variables = {"NODE": node, "PATH": f"{Path(TAMSIN).parent}:{os.environ['PATH']}"}
    subprocess.run(["bash", "-ec", script], cwd=shelf, env=variables, umask=0o022, check=True)


def back_up_as_earlier_releases_did(net: Federation, shelf: Path, node: str = SITE) -> None:
    if node in net.processes:
        net.kill(node)
    run_shell(net, (ARCHIVES / "58204880-backup.sh").read_text(), shelf, node)


def test_the_runbooks_commands_bring_back_a_lost_machine(net, shelf) -> None:
    text = (ROOT / "docs/guides/runbooks.md").read_text()
    section = re.search(r"## Back up and restore\n(.*?)\n## ", text, re.DOTALL)[1]
    backing_up, restoring = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)[:2]
    ask(net, "DSR-1")
    run_shell(net, backing_up, shelf)
    subprocess.run("sha256sum --check *.sha256", shell=True, cwd=shelf, check=True)
    assert not any(path.stat().st_mode & 0o077 for path in shelf.iterdir())

    net.kill(SITE)
    shutil.rmtree(net.folder / SITE)
    run_shell(net, restoring, shelf)
    expect_records(net.start(SITE), 16)
    assert references(net) == {"DSR-1"}
    assert "pass" in tamsin("audit", net.folder / SITE).lower()


def test_the_timers_command_keeps_no_records_and_no_checksums_of_them(net, shelf) -> None:
    unit = configparser.ConfigParser(interpolation=None, strict=False)
    unit.read(ROOT / "deploy/systemd/tamsin-backup@.service")
    _, *words = shlex.split(unit["Service"]["ExecStart"].replace("%i", "$NODE"))
    run_shell(net, " ".join(["tamsin", *words]).replace("/var/backups/tamsin", str(shelf)), shelf)
    (keys, trail) = sorted(shelf.glob("*.tar"))
    names = {re.sub("written-by-.*", "MARK", name) for name in entries_of(trail)}
    assert names - {"data/office/recovery-log/configuration"} == {
        "backup.json",
        "data/MARK",
        "data/office/MARK",
        "data/office/audit-trail.sqlite",
        *(f"data/office/recovery-log/{name}" for name in ("heads", "notes", "copies")),
    }
    assert {Path(name).parent.name for name in entries_of(keys)} == {"", "keys"}


def test_backups_under_loads_and_erasures_are_whole_and_refuse_no_prediction(federation, shelf) -> None:
    """Corrections wipe frames and set off compactions. Each backup must have every patient who stays."""
    net = federation(1).start()
    staying = [f"staying-{number}" for number in range(300)]
    header = "patient_id,encounter_id,hour,HR,SepsisLabel\n"

    def send(patients: list[str], pulse: int) -> None:
        rows = "".join(f"{name},1,{hour},{pulse},0\n" for name in patients for hour in range(40))
        net.persist(SITE, "/v1/records", data=header + rows, headers={"Content-Type": "text/csv"})

    def correct(turn: int) -> None:
        send(staying[turn % 5 :: 5], 61 + turn % 97)

    def erase(turn: int) -> None:
        net.load(SITE, [f"leaving-{turn}"])
        net.erase(SITE, [f"leaving-{turn}"], "complete")

    def predict(_: int) -> None:
        assert net.call(SITE, "/v1/predict", json={"hours": [{"hour": 1, "HR": 90}]}).status_code == 200

    def repeat(step) -> None:
        turn = 0
        while not is_over.is_set():
            step(turn := turn + 1)

    send(staying, 60)
    net.load(SITE, [f"mixed-{number}" for number in range(8)])
    net.settle()
    is_over, backups, segments = threading.Event(), [], set()
    with ThreadPoolExecutor() as pool:
        clients = [pool.submit(repeat, step) for step in (correct, erase, predict)]
        try:
            while (len(backups) < 6 or len(segments) < 6) and not any(client.done() for client in clients):
                backups.append(back_up(net, shelf)["data"])
                segments |= {name for name in entries_of(backups[-1]) if name.startswith("data/records/")}
        finally:
            is_over.set()
    for client in clients:
        client.result()

    for backup in backups[-6:]:
        lose_data(net, SITE)
        restore(net, backup)
        net.settle()
        assert (status(net)["patients"], status(net)["records"]) == (308, 300 * 40 + 8 * 8)


def test_a_restore_onto_a_surviving_disk_loses_nothing_and_revives_nobody(net, shelf) -> None:
    header = {"Content-Type": "text/csv"}
    back_up(net, shelf)
    for pulse in range(80, 100):
        net.persist(
            SITE,
            "/v1/records",
            data=f"patient_id,hour,encounter_id,HR,SepsisLabel\nb,1,1,{pulse},0\n",
            headers=header,
        )
    net.load(SITE, ["c", "d"])
    net.erase(SITE, ["a"], "complete")
    ask(net, "DSR-2")
    net.settle()
    version = status(net)["model_version"]
    report = net.folder / SITE / "data/audits/later.json"
    report.parent.mkdir(exist_ok=True)
    report.write_text("{}")

    restore(net, shelf)
    expect_records(net, 24)
    assert status(net)["model_version"] == version
    assert references(net) == {"DSR-2"} and report.exists()
    assert "pass" in tamsin("audit", net.folder / SITE).lower()


def test_backups_from_after_a_loss_neither_hide_nor_replace_those_from_before(
    federation, tmp_path, shelf
) -> None:
    net = federation(1, "--lease", "1s")
    set_mirror(net, tmp_path / "mirror")  # or else the ledger would give the trail back

    def lose_both_disks() -> None:
        lose_data(net, SITE)
        shutil.rmtree(tmp_path / "mirror")

    net.start().load(SITE, ["a", "b"])
    redundant = back_up(net, shelf)
    ask(net, "DSR-1")
    before = back_up(net, shelf)
    lose_both_disks()
    ask(net.start(SITE), "DSR-2")
    after = back_up(net, shelf)
    lose_both_disks()
    said = restore(net, shelf)
    assert references(net) == {"DSR-1", "DSR-2"}
    expect_records(net, 16)
    assert redundant["trail"].name not in said and redundant["data"].name not in said

    newest = back_up(net, shelf, "--keep", "1")
    kept = set(shelf.glob("*-trail.tar"))
    assert {before["trail"], newest["trail"]} <= kept <= {before["trail"], after["trail"], newest["trail"]}
    assert list(shelf.glob("*-data.tar")) == [newest["data"]]
    assert len(list(shelf.glob("*.sha256"))) == len(list(shelf.glob("*.tar")))


def test_a_restore_can_leave_the_records_out(net, shelf) -> None:
    back_up(net, shelf)
    lose_data(net, SITE)
    restore(net, shelf, "--no-records")
    expect_records(net, 0, are_missing=True)


def test_a_key_that_is_missing_is_put_back_and_a_later_setting_stays(net, shelf, tmp_path) -> None:
    back_up(net, shelf)
    net.kill(SITE)
    set_mirror(net, tmp_path / "mirror")
    (net.folder / SITE / "secret.key").unlink()
    restore(net, shelf)
    expect_records(net, 16)
    assert "mirror" in tomllib.loads((net.folder / SITE / "site.toml").read_text())


def test_a_running_node_is_not_restored(net, shelf) -> None:
    for node in (SITE, HUB):
        back_up(net, shelf, node=node)
        done = attempt("restore", net.folder / node, shelf)
        assert done.returncode == 1 and "stop it first" in done.stderr
        assert not list((net.folder / node).rglob("restor*"))


@pytest.mark.parametrize(
    ("harm", "reason"),
    [
        (lambda backup: os.truncate(backup, backup.stat().st_size - 2000), "cut short|checksum|whole"),
        (lambda backup: backup.write_bytes(backup.read_bytes().replace(b"SQLite", b"sQLite")), "checksum"),
        (lambda backup: backup.with_suffix(".tar.sha256").unlink(), "is missing"),
        (lambda backup: repack(backup, entries_of(backup) | {"backup.json": b'{"format": 2}'}), "format 2"),
    ],
)
def test_a_backup_that_is_not_sound_changes_nothing(net, shelf, harm, reason) -> None:
    harm(backup := back_up(net, shelf)["data"])
    assert re.search(reason, said := refusal(net, shelf)) and backup.name in said


def test_a_backup_of_a_later_release_changes_nothing(net, shelf) -> None:
    backup = back_up(net, shelf)["trail"]
    repack(backup, {re.sub(r"format-\d+$", "format-99", name): it for name, it in entries_of(backup).items()})
    assert "later release" in refusal(net, shelf)


def test_the_backups_of_other_nodes_change_nothing(federation, net, shelf, tmp_path) -> None:
    assert "of hub-1" in refusal(net, back_up(net, shelf, node=HUB)["data"])
    assert "no backup named site-1" in refusal(net, shelf)
    namesake = federation(1, "--lease", "1s").start()
    back_up(namesake, shelf)
    assert "site-1 of another federation" in refusal(net, shelf)
    (earlier := tmp_path / "earlier").mkdir()
    back_up_as_earlier_releases_did(namesake, earlier)
    assert "other keys" in refusal(net, earlier)


def test_a_restore_checks_the_room_and_the_mount_first(federation, shelf, mount) -> None:
    net = federation(1, "--lease", "1s")
    data = mount(net.folder / SITE / "data")
    net.start().load(SITE, ["a", "b"])
    back_up(net, shelf)
    net.kill(SITE)
    filler = fill(data)
    assert "free room" in refusal(net, shelf)
    filler.unlink()
    subprocess.run(["umount", data], check=True)
    assert "not mounted" in refusal(net, shelf)
    done = attempt("backup", net.folder / SITE, shelf)
    assert done.returncode == 1 and "not mounted" in done.stderr
    mount(data)
    restore(net, shelf)
    expect_records(net, 16)


@pytest.mark.parametrize("layout", ["linked data", "linked records", "mounted records"])
def test_records_on_another_disk_are_backed_up_and_restored_there(
    federation, tmp_path, shelf, mount, layout
) -> None:
    net = federation(1, "--lease", "1s")
    folder = net.folder / SITE / ("data" if layout == "linked data" else "data/records")
    folder.parent.mkdir(exist_ok=True)
    if layout == "mounted records":
        mount(folder)
    else:
        folder.symlink_to(mount(tmp_path / "other-disk"))
    net.start().load(SITE, ["a", "b"])
    back_up(net, shelf)
    net.kill(SITE)
    for segment in (net.folder / SITE / "data/records").iterdir():
        segment.unlink()
    restore(net, shelf)
    expect_records(net, 16)
    assert folder.is_symlink() or folder.is_mount()


@pytest.mark.parametrize("linked", [SITE, f"{SITE}/identity.key"])
def test_the_backup_of_the_keys_follows_links_and_has_no_mirror(federation, tmp_path, shelf, linked) -> None:
    net = federation(1, "--lease", "1s")
    set_mirror(net, "second-disk")
    (net.folder / linked).rename(tmp_path / "elsewhere")
    (net.folder / linked).symlink_to(tmp_path / "elsewhere")
    (net.folder / SITE / "dead-disk").symlink_to(tmp_path / "nowhere")
    net.start().load(SITE, ["a", "b"])
    keys = entries_of(back_up(net, shelf)["keys"])
    assert keys["keys/identity.key"] == (net.folder / SITE / "identity.key").read_bytes()
    assert {Path(name).parent.name for name in keys} == {"", "keys"}


def test_no_backup_is_put_into_the_node_itself(net) -> None:
    done = attempt("backup", net.folder / SITE, net.folder / SITE / "data/backups")
    assert done.returncode == 1 and not (net.folder / SITE / "data/backups").exists()


def test_a_disk_too_small_for_the_records_still_gets_the_trail(net, shelf, mount) -> None:
    with open(net.folder / SITE / "data/records/v4-long", "wb") as segment:
        segment.truncate(100 << 20)
    done = attempt("backup", net.folder / SITE, mount(shelf))
    assert done.returncode == 1 and "free room" in done.stderr
    assert sorted(path.name.rpartition("-")[2] for path in shelf.glob("*.tar")) == ["keys.tar", "trail.tar"]


def test_what_root_restores_belongs_to_the_nodes_user(net, shelf) -> None:
    if os.geteuid() != 0:
        pytest.skip("needs the right to give files away")
    for node in (SITE, HUB):
        back_up(net, shelf, node=node)
    for node in (SITE, HUB):
        net.kill(node)
        shutil.rmtree(folder := net.folder / node)
        folder.mkdir()
        os.chown(folder, 4321, 4321)
        tamsin("restore", folder, shelf)
        assert {(path.stat().st_uid, path.stat().st_gid) for path in folder.rglob("*")} == {(4321, 4321)}


@pytest.mark.parametrize("node", [SITE, HUB])
def test_a_restore_that_is_killed_at_any_step_can_be_run_again(net, shelf, tmp_path, node) -> None:
    """The site has lost its keys too. The hub has begun another ledger, which must be kept."""
    back_up(net, shelf, node=node)
    lose_data(net, node)
    folder = net.folder / node
    if node == HUB:
        net.start(HUB).kill(HUB)
    else:
        shutil.rmtree(folder)
        folder.mkdir()
    lost = shutil.copytree(folder, tmp_path / "lost")

    def outcome() -> tuple[dict, set]:
        files = {path: content for path, content in files_of(folder).items() if content is not False}
        aside = {path for path in files if "before-restore-" in str(path)}
        return {path: files[path] for path in files.keys() - aside}, {files[path] for path in aside}

    tamsin("restore", folder, shelf)
    (expected, expected_aside), has_refused = outcome(), False
    for call in ("rename", "fsync", "unlink"):
        for step in range(1, 999):
            shutil.rmtree(folder)
            shutil.copytree(lost, folder)
            killer = ["strace", "-o", "/dev/null", "-e", f"inject=/^{call}:signal=KILL:when={step}"]
            done = subprocess.run(
                [*killer, TAMSIN, "restore", folder, shelf], capture_output=True, check=False
            )
            if done.returncode == 0:
                break
            assert done.returncode == -signal.SIGKILL, done.stderr
            if (folder / "data/restore-under-way").exists() and not has_refused:
                assert "`tamsin restore` again" in attempt("run", folder).stderr
                has_refused = True
            tamsin("restore", folder, shelf)
            restored, aside = outcome()
            assert restored == expected and aside >= expected_aside, f"killed at {call} {step}"
    assert has_refused
    if node == SITE:
        expect_records(net.start(SITE), 16)


def test_a_hub_keeps_a_ledger_that_has_more_than_the_backup(net, shelf) -> None:
    back_up(net, shelf, node=HUB)
    net.erase(SITE, ["a"], "complete")
    assert "left as it is" in restore(net, shelf, node=HUB)
    net.erase(SITE, ["b"], "complete")


def recover(net: Federation) -> None:
    """Until the sites have met a hub, there is nothing to recover."""
    eventually(lambda: "tamsin recover" in json.dumps(status(net)))
    tamsin("recover", net.folder, "--wait", "120s")


def test_a_hub_that_began_an_empty_ledger_is_restored_and_keeps_that_one_aside(net, shelf) -> None:
    back_up(net, shelf, node=HUB)
    (erasure,) = net.erase(SITE, ["a"], "complete")
    lose_data(net, HUB)
    net.start(HUB)
    eventually(lambda: "tamsin recover" in json.dumps(status(net)))
    assert "before-restore-" in restore(net, shelf, node=HUB)
    recover(net)
    assert net.persist(SITE, f"/v1/erasures/{erasure}")["state"] == "complete"
    net.erase(SITE, ["b"], "complete")


@pytest.mark.parametrize("hubs", [1, 3])
def test_restored_hubs_get_back_what_followed_their_backups(federation, shelf, hubs) -> None:
    net = federation(1, "--lease", "1s", "--hubs", hubs).start()
    net.load(SITE, ["a", "b", "c", "d"])
    names, ids = [f"hub-{number + 1}" for number in range(hubs)], []
    for hub, patient in zip(names, "abc"):
        back_up(net, shelf, node=hub)
        ids += net.erase(SITE, [patient], "complete")
    lose_data(net, *names)
    for hub in names:
        assert "tamsin recover" in tamsin("restore", net.folder / hub, shelf)
    recover(net.start(*names))
    for each in ids:
        assert net.persist(SITE, f"/v1/erasures/{each}")["state"] == "complete"
    net.erase(SITE, ["d"], "complete")


def test_one_hub_of_three_is_restored_without_a_recovery(federation, shelf) -> None:
    net = federation(1, "--hubs", 3).start()
    net.load(SITE, ["a", "b"])
    back_up(net, shelf, node=HUB)
    net.erase(SITE, ["a"], "complete")
    lose_data(net, HUB)
    restore(net, shelf, node=HUB)
    eventually(lambda: net.call(HUB, "/readyz").ok and status(net)["hubs_voting"] == 3)
    net.kill("hub-2")
    net.erase(SITE, ["b"], "complete")


@pytest.mark.parametrize("release", ["9c4fe45", "6881317d", "d5d8d780-dates"])
def test_the_shell_backups_of_earlier_releases_restore_every_node(tmp_path, shelf, release) -> None:
    """The twin is the same folder, upgraded in place."""
    net, twin = Unpacked(tmp_path / "net", release), Unpacked(tmp_path / "twin", release)
    try:
        for node in net.nodes:
            back_up_as_earlier_releases_did(net, shelf, node)
            shutil.rmtree(net.folder / node)
            said = tamsin("restore", net.folder / node, shelf)
            assert ("send links and charts again" in said) == (node in net.sites)
        for each in (net, twin):
            each.start().settle()
        for field in ("records", "model_version"):
            assert status(net)[field] == status(twin)[field]
        # No node is left that could show that nothing followed the backups.
        assert (status(net)["records_missing"], status(twin)["records_missing"]) == (True, False)
        assert status(net)["records"] > 0
    finally:
        net.close()
        twin.close()


def test_the_undated_backups_of_the_first_release_restore_when_named(tmp_path, shelf) -> None:
    net = Unpacked(tmp_path / "net", "9c4fe45")
    try:
        commands = """
            tar -C /var/lib/tamsin --exclude=data -cf keys.tar $NODE
            tar -C /var/lib/tamsin/$NODE -cf trail.tar data/office
            tar -C /var/lib/tamsin/$NODE -cf data.tar data"""
        run_shell(net, commands, shelf)
        shutil.rmtree(net.folder / SITE)
        tamsin("restore", net.folder / SITE, *shelf.iterdir())
        # The unpacked hub is a copy too.
        expect_records(net.start(), 15, are_missing=True)
    finally:
        net.close()


def test_a_trail_that_does_not_say_whose_it_is_must_be_named(tmp_path, shelf) -> None:
    net = Unpacked(tmp_path / "net", "6881317d")
    back_up_as_earlier_releases_did(net, shelf)
    for backup in [*shelf.glob("*-data.tar"), *shelf.glob("*-keys.tar")]:
        backup.unlink()
    assert "nothing shows which node" in refusal(net, shelf)
    tamsin("restore", net.folder / SITE, shelf, *shelf.glob("*-trail.tar"))


def test_of_many_daily_shell_backups_the_newest_and_the_last_before_a_loss_are_taken(net, shelf) -> None:
    back_up_as_earlier_releases_did(net, shelf)
    (trail,) = shelf.glob("*-trail.tar")
    entries = entries_of(trail)
    trail.unlink()
    for day in range(1, 29):
        padding = bytes(20_000 * (day if day <= 15 else day - 15))
        repack(shelf / f"{SITE}-200001{day:02}T000000-trail.tar", entries | {"data/office/padding": padding})
    said = tamsin("restore", net.folder / SITE, shelf, "--dry-run")
    assert sorted(map(int, re.findall(r"200001(\d\d)T", said))) == [15, *range(22, 29)]
