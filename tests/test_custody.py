"""No erasure is complete while a worker may still have its patient."""

import configparser
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from federation import PATIENCE_SECONDS, ROOT, TAMSIN, Federation, eventually, tamsin
from puppetry import PATIENTS, Show, puppet
from test_workers import hold, living

pytestmark = pytest.mark.usefixtures("strings")

# As ssh or srun would, it starts the worker on the machine that the test has last described.
# Only `a` is ever out of reach, so a run on `b` that a restart has cut short can always be swept.
ELSEWHERE = """
import json, os, pathlib, tamsin.confinement, tamsin.machine, tamsin.worker
place = tamsin.machine.whereabouts() | json.loads(pathlib.Path(os.environ["STRINGS"], "machine").read_text())
tamsin.machine.whereabouts = lambda: place
sweep = tamsin.confinement.sweep
tamsin.confinement.sweep = lambda run: sweep(run | place if run["host"] == "b" else run)
tamsin.worker.main()
"""


def parent_of(process):
    return int(Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()[1])


@pytest.mark.parametrize("with_site", [False, True])
def test_a_killed_supervisors_run_is_swept_though_no_worker_follows_it(
    federation, tmp_path, strings, with_site
):
    # Any other worker on this machine would remove the folder, unless it is locked.
    endless = """
    import subprocess
    if data.count == 5:
        loner = subprocess.Popen(["flock", os.environ["TMPDIR"], "sleep", "120"], start_new_session=True)
        run = f"run {os.getppid()} {loner.pid} {Path(os.environ['TMPDIR']).name}"
        Path(os.environ["STRINGS"], run).touch()
        while True:
            pass
    """
    start = tmp_path / "start"
    # A worker that sshd or systemd-run starts on the site's own machine does not inherit the site's mark.
    unmark = "ulimit -m 1000000000" if with_site else ""
    worker = f"{sys.executable} -m tamsin.worker {puppet(tmp_path, endless)}"
    start.write_text(f"#!/bin/sh\n{unmark}\nexec {worker}\n")
    start.chmod(0o755)
    net = federation(1).start()
    net.load("site-1", PATIENTS)
    site = net.folder / "site-1"
    tamsin("learner", "install", start, site)
    tamsin("model", "propose", site, "--worker", start, "--shards", 1, "--slices", 5)
    (run,) = eventually(lambda: list(strings.glob("run *")))
    _, supervisor, loner, folder = run.name.split()

    start.unlink()
    if with_site:
        # The supervisor is in the site's process group.
        net.kill("site-1")
        net.start("site-1")
    else:
        os.kill(int(supervisor), signal.SIGKILL)
    tamsin("model", "abandon", site)
    tamsin("erase", site, *PATIENTS, "--timeout", "2m")
    assert int(loner) not in living() and not Path("/dev/shm", folder).exists()


class Elsewhere(Show):
    """A site whose workers run on the machine `a`, and then on `b`."""

    def __init__(self, federation, folder, strings, also=""):
        super().__init__(federation, folder, also)
        self.strings = strings
        (folder / "elsewhere.py").write_text(ELSEWHERE)
        self.edit("workers.toml", '"-m"', f'"{folder / "elsewhere.py"}"')
        self.edit("workers.toml", '"tamsin.worker",', "")
        self.go_to("a")
        self.begin().settled_version()

    def go_to(self, host, boot="1"):
        self.describe(host=host, machine=host, boot=host + boot)

    def describe(self, **place):
        """A worker that starts meanwhile must not read half a file."""
        (self.strings / "machine.new").write_text(json.dumps(place))
        (self.strings / "machine.new").replace(self.strings / "machine")

    def away(self):
        return [away for away in self.status()["workers_away"] if away["host"] != "b"]

    def lost_note(self):
        return eventually(
            lambda: len(notes := list(self.site.glob("data/workers/*_a_a_*"))) == 1 and notes[0]
        )

    def is_in_ledger(self, note):
        return (
            subprocess.run(
                ["grep", "-rqsF", note.name, self.net.folder / "hub-1/data"], check=False
            ).returncode
            == 0
        )

    def places(self, patients):
        found = self.net.persist("site-1", "/v1/placements", json={"patient_ids": patients})["placements"]
        return {patient: (place["shard"], place["slice"]) for patient, (place,) in zip(patients, found)}

    def lose(self, whom):
        """Kills the `whom` of a run on `a`, and asks to erase a patient whom that run was sent."""
        places = self.places(PATIENTS)
        first, sent, *_ = [patient for patient in PATIENTS if places[patient] == (0, 0)]
        trainer = hold(self, self.strings, [first])
        self.go_to("b")
        os.kill(trainer if whom == "trainer" else parent_of(trainer), signal.SIGKILL)
        (self.strings / "hold").unlink()
        (self.erasure,) = self.net.erase("site-1", [sent])

    def retrain(self, name):
        """Returns once that shard has been retrained, for a newcomer whom the lost run was not sent."""
        newcomers = [f"{name}-{number}" for number in range(80)]
        self.net.load("site-1", newcomers)
        self.complete([next(patient for patient, place in self.places(newcomers).items() if place[0] == 0)])

    def progress(self):
        return self.net.persist("site-1", f"/v1/erasures/{self.erasure}")


@pytest.mark.parametrize("end", ["comes back", "has rebooted", "is written off"])
def test_only_complete_waits_for_a_machine_that_is_away_and_only_for_its_patients(
    federation, tmp_path, strings, end
):
    show = Elsewhere(federation, tmp_path, strings)
    show.lose("supervisor")
    if end == "is written off":
        show.restart()
    show.retrain("newcomer")
    eventually(lambda: show.progress()["purged_at"])
    assert (show.progress()["state"], show.progress()["waiting_for"]) == ("fenced", ["site-1"])
    (away,) = show.away()
    note = show.lost_note()
    assert away["host"] == "a" and 0 < away["patients"] < len(PATIENTS) / 2

    if end == "is written off":
        show.has_trouble("workers on a have not confirmed")
        tamsin("learner", "write-off", show.site, "a")
        assert "workers_written_off" in show.net.call("site-1", "/v1/audit-trail").text
    else:
        show.go_to("a", boot="1" if end == "comes back" else "2")
    eventually(lambda: show.progress()["state"] == "complete")
    assert not note.exists()
    # The restart must cut short no run for the newcomers.
    show.settled_version()
    eventually(lambda: not list(show.site.glob("data/workers/*")))
    show.restart()
    assert show.status()["workers_away"] == []


def test_a_supervisor_that_has_swept_its_crashed_trainer_is_not_away(federation, tmp_path, strings):
    show = Elsewhere(federation, tmp_path, strings)
    show.lose("trainer")
    eventually(lambda: show.progress()["state"] == "complete")


@pytest.mark.parametrize("disk", ["is lost", "goes back to a backup", "is lost with the learner"])
def test_a_site_that_loses_its_only_disk_still_knows_of_a_machine_that_is_away(
    federation, tmp_path, strings, disk
):
    show = Elsewhere(federation, tmp_path, strings)
    show.net.kill("site-1")
    shutil.copytree(show.site / "data", tmp_path / "backup")
    show.net.start("site-1")
    show.settled_version()
    show.lose("supervisor")
    eventually(show.away)
    show.net.kill("site-1")
    shutil.rmtree(show.site / "data")
    if disk == "goes back to a backup":
        (tmp_path / "backup").rename(show.site / "data")
    launches = (show.site / "workers.toml").read_text()
    if disk == "is lost with the learner":
        (show.site / "workers.toml").unlink()
    show.net.start("site-1")
    eventually(lambda: [away["host"] for away in show.status()["workers_away"]] == ["a"])
    eventually(lambda: show.progress()["purged_at"] and show.progress()["state"] == "fenced")

    (show.site / "workers.toml").write_text(launches)
    show.go_to("a")
    eventually(lambda: show.progress()["state"] == "complete")


def test_a_run_that_the_ledger_has_lost_is_listed_again_before_the_disk_is_lost_too(
    federation, tmp_path, strings
):
    show = Elsewhere(federation, tmp_path, strings)
    show.lose("supervisor")
    eventually(show.away)
    note = show.lost_note()
    hub = show.net.folder / "hub-1/data"
    show.net.kill("hub-1")
    shutil.rmtree(hub)
    show.net.start("hub-1")
    tamsin("recover", show.site)
    eventually(lambda: show.is_in_ledger(note))

    show.net.kill("site-1")
    shutil.rmtree(show.site / "data")
    show.net.start("site-1")
    eventually(lambda: [away["host"] for away in show.status()["workers_away"]] == ["a"])
    eventually(lambda: show.progress()["purged_at"] and show.progress()["state"] == "fenced")
    # The disk can in turn make up for the next loss of the ledger.
    assert note.exists()
    show.go_to("a")
    eventually(lambda: show.progress()["state"] == "complete")


def test_a_snapshot_from_the_middle_of_a_run_does_not_say_whom_it_was_sent(federation, tmp_path, strings):
    step_by_step = """
    if data.count > 1 and Path(os.environ["STRINGS"], "gate").exists():
        step = Path(os.environ["STRINGS"], f"step {os.getpid()} {seed}")
        step.touch()
        while step.exists():
            pass
    """
    show = Elsewhere(federation, tmp_path, strings, step_by_step)
    patient_in = {place: patient for patient, place in show.places(PATIENTS).items()}
    (strings / "gate").touch()
    show.net.erase("site-1", [patient_in[0, 0]])
    (first,) = eventually(lambda: list(strings.glob("step *")))
    site = show.net.processes["site-1"]
    site.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, site.pid, os.WSTOPPED)
    shutil.copytree(show.site / "data", tmp_path / "snapshot", ignore=shutil.ignore_patterns("stamp*"))
    site.send_signal(signal.SIGCONT)
    first.unlink()
    eventually(lambda: list(strings.glob("step *")))

    show.net.kill("site-1")
    show.go_to("b")
    (strings / "gate").unlink()
    shutil.rmtree(show.site / "data")
    (tmp_path / "snapshot").rename(show.site / "data")
    show.net.start("site-1")
    (show.erasure,) = show.net.erase("site-1", [patient_in[0, 1]])
    eventually(lambda: show.progress()["purged_at"])
    # Once it is stamped, the folder no longer looks like a copy.
    for _ in range(2):
        assert [(away["host"], away["patients"]) for away in show.away()] == [("a", None)]
        eventually(lambda: (show.site / "data/stamp").exists())
        show.restart()
    eventually(lambda: show.progress()["state"] == "fenced")
    show.go_to("a")
    eventually(lambda: show.progress()["state"] == "complete")


@pytest.mark.parametrize("line", ["relay | {}", "{} | relay"])
def test_a_wrapper_that_has_copied_a_run_is_gone_before_its_patients_erasure_is_complete(
    federation, tmp_path, strings, line
):
    show = Show(federation, tmp_path)
    relay = """relay() { sh -c 'touch "$STRINGS/relay-$$"; exec cat'; }"""
    (tmp_path / "start").write_text(f"#!/bin/sh\n{relay}\n" + line.format(f'{sys.executable} "$@"'))
    (tmp_path / "start").chmod(0o755)
    show.edit("workers.toml", f'"{sys.executable}"', f'"{tmp_path / "start"}"')
    show.begin().settled_version()
    relays = {int(file.name.removeprefix("relay-")) for file in strings.glob("relay-*")}
    show.complete(PATIENTS[:1])
    assert relays and not relays & living()


def test_a_worker_that_has_the_sites_own_socket_serves_run_after_run(federation, tmp_path, strings):
    note = 'Path(os.environ["STRINGS"], f"supervisor-{os.getppid()}").touch()'
    show = Show(federation, tmp_path, f"if data.count > 1: {note}")
    checkers = set(strings.glob("supervisor-*"))
    show.begin().settled_version()
    # Each of the four shards has had a run.
    assert len(set(strings.glob("supervisor-*")) - checkers) < 4


@contextlib.contextmanager
def stopped_audit(show, strings, **options):
    """An audit that has been stopped while a worker of its own has a shard."""
    (strings / "hold").touch()
    audit = subprocess.Popen([TAMSIN, "audit", show.site], **options)
    try:
        eventually(lambda: list(strings.glob("held-*")))
        audit.send_signal(signal.SIGSTOP)
        yield audit
    finally:
        audit.kill()
        audit.wait()


@pytest.mark.parametrize("end", ["goes on", "is killed"])
def test_an_audit_that_has_read_a_patient_is_over_before_the_erasure_is_complete(
    federation, tmp_path, strings, end
):
    show = Show(federation, tmp_path)
    show.begin().settled_version()
    with stopped_audit(show, strings) as audit:
        (strings / "hold").unlink()
        if end == "is killed":
            show.restart()
        erasure = show.retrain_without(PATIENTS[0])

        def is_complete():
            return show.net.persist("site-1", erasure)["state"] == "complete"

        eventually(lambda: is_complete() or f"process {audit.pid})" in (show.status().get("trouble") or ""))
        assert not is_complete()
        audit.send_signal(signal.SIGCONT if end == "goes on" else signal.SIGKILL)
        assert audit.wait() == (4 if end == "goes on" else -signal.SIGKILL)
        eventually(is_complete)
        assert not list(show.site.glob("data/reading-*"))


def test_the_site_answers_for_a_killed_audits_workers(federation, tmp_path, strings):
    show = Elsewhere(federation, tmp_path, strings)
    with stopped_audit(show, strings):
        show.go_to("b")
    (strings / "hold").unlink()
    erasures = show.net.erase("site-1", PATIENTS)

    def are_all_complete():
        states = (show.net.persist("site-1", f"/v1/erasures/{erasure}")["state"] for erasure in erasures)
        return all(state == "complete" for state in states)

    eventually(lambda: are_all_complete() or "workers on a " in (show.status().get("trouble") or ""))
    assert not are_all_complete()
    show.go_to("a")
    eventually(are_all_complete)


def test_a_killed_audits_workers_are_remembered_though_the_disk_is_lost_before_any_erasure(
    federation, tmp_path, strings
):
    show = Elsewhere(federation, tmp_path, strings)
    with stopped_audit(show, strings):
        show.go_to("b")
        notes = list(show.site.glob("data/reading-*/*_a_a_*"))
    (strings / "hold").unlink()
    eventually(lambda: any(map(show.is_in_ledger, notes)))
    show.net.kill("site-1")
    shutil.rmtree(show.site / "data")
    show.net.start("site-1")
    eventually(show.away)


def test_an_audits_worker_is_in_the_ledger_before_it_has_a_record(
    federation: Callable[..., Federation], tmp_path: Path, strings: Path
) -> None:
    show = Elsewhere(federation, tmp_path, strings)
    with stopped_audit(show, strings):
        show.go_to("b")
        show.net.kill("site-1")
    (strings / "hold").unlink()
    shutil.rmtree(show.site / "data")
    show.net.start("site-1")
    (erasure,) = show.net.erase("site-1", PATIENTS[:1])

    def is_complete() -> bool:
        return bool(show.net.persist("site-1", f"/v1/erasures/{erasure}")["state"] == "complete")

    eventually(lambda: is_complete() or show.away())
    assert not is_complete()
    show.go_to("a")
    eventually(is_complete)


def test_an_audit_sends_no_further_worker_a_record_once_its_hospital_is_removed(
    federation: Callable[..., Federation], tmp_path: Path, strings: Path
) -> None:
    show = Elsewhere(lambda _, *flags: federation(2, "--approvals", 1, *flags), tmp_path, strings)
    with stopped_audit(show, strings, env=os.environ | {"RAYON_NUM_THREADS": "1"}) as audit:

        def runs(mark: str) -> set[str]:
            return {path.name for path in show.site.glob(f"data/reading-*/{mark}*_b_b_*")}

        tamsin("remove", show.net.folder / "site-2", "site-1", "--yes")
        show.go_to("b")
        (strings / "hold").unlink()
        audit.send_signal(signal.SIGCONT)
        waiting = eventually(lambda: runs(""))
        # A site marks a run within a tenth of a second.
        with pytest.raises(subprocess.TimeoutExpired):
            audit.wait(10)
        assert runs("") == waiting and not runs("listed-")
    tamsin("erase", show.net.folder / "site-2", PATIENTS[0], "--timeout", "2m")


def test_the_audit_of_a_copy_does_not_wait_for_the_site_to_list_its_workers(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    show = Show(lambda *flags: federation(*flags, "--shards", 1), tmp_path).begin()
    show.settled_version()
    copy = shutil.copytree(show.net.folder, tmp_path / "copy", ignore=shutil.ignore_patterns("hub-1"))
    command = [TAMSIN, "audit", copy / "site-1", "--worker", show.command()]
    subprocess.run(command, check=True, timeout=PATIENCE_SECONDS)


def test_an_audits_run_that_ends_while_the_site_is_down_holds_up_nobody(
    federation: Callable[..., Federation], tmp_path: Path, strings: Path
) -> None:
    show = Elsewhere(federation, tmp_path, strings)
    with stopped_audit(show, strings) as audit:
        show.go_to("b")
        show.net.kill("site-1")
        (strings / "hold").unlink()
        audit.send_signal(signal.SIGCONT)
        eventually(lambda: list(show.site.glob("data/reading-*/clean-*")))
        show.net.start("site-1")
        assert audit.wait(PATIENCE_SECONDS) == 4
    show.complete(PATIENTS[:1])


def test_an_erasure_waits_for_a_frozen_audit_after_the_sites_whole_folder_is_restored(
    federation: Callable[..., Federation], tmp_path: Path, strings: Path
) -> None:
    show = Show(federation, tmp_path)
    show.begin().settled_version()
    with stopped_audit(show, strings) as audit:
        (strings / "hold").unlink()
        show.net.kill("site-1")
        shutil.copytree(show.site.rename(tmp_path / "backup"), show.site)
        show.net.start("site-1")
        erasure = show.retrain_without(PATIENTS[0])

        def is_complete() -> bool:
            return bool(show.net.persist("site-1", erasure)["state"] == "complete")

        eventually(lambda: is_complete() or "process unknown)" in (show.status().get("trouble") or ""))
        assert not is_complete()
        audit.kill()
        eventually(is_complete)


def test_no_erasure_waits_for_the_workers_of_another_users_audit_once_they_have_ended(
    federation, tmp_path, strings
):
    show = Elsewhere(federation, tmp_path, strings)
    show.describe(
        space=f"{os.stat('/proc/self/ns/pid').st_ino}-{os.stat('/dev/shm').st_dev}-{os.geteuid() + 1}"
    )
    with stopped_audit(show, strings):
        show.go_to("a")
    (strings / "hold").unlink()
    show.complete(PATIENTS)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("folder", ["site-1", "site-1/data"])
def test_root_does_not_audit_a_folder_that_another_user_controls(federation, folder):
    net = federation(1, "--lease", "1s").start()
    net.load("site-1", ["a", "b"])
    os.chown(net.folder / folder, 65534, 65534)
    audit = subprocess.run(
        [TAMSIN, "audit", net.folder / "site-1"], capture_output=True, text=True, check=False
    )
    assert audit.returncode == 1 and "sudo -u '#65534'" in audit.stderr


def test_a_restart_makes_no_erasure_wait_for_an_audit_that_began_after_its_purge(
    federation, tmp_path, strings
):
    endless = 'while data.count > 1 and "LATER" in os.environ: Path(os.environ["LATER"]).touch()'
    show = Show(federation, tmp_path, endless)
    show.begin().settled_version()
    with contextlib.ExitStack() as stack:
        earlier = stack.enter_context(stopped_audit(show, strings))
        (strings / "hold").unlink()
        erasure = show.retrain_without(PATIENTS[0])
        later = subprocess.Popen([TAMSIN, "audit", show.site], env=os.environ | {"LATER": strings / "later"})
        stack.callback(later.wait)
        stack.callback(later.kill)
        eventually((strings / "later").exists)
        show.restart()
        show.has_trouble(str(earlier.pid))
        assert show.net.persist("site-1", erasure)["state"] != "complete"
        earlier.kill()
        eventually(lambda: show.net.persist("site-1", erasure)["state"] == "complete")
        assert later.poll() is None


def test_an_audit_that_cannot_end_itself_is_killed_once_an_erasure_has_waited_two_days(
    federation, tmp_path, strings
):
    show = Show(federation, tmp_path)
    show.begin().settled_version()
    with stopped_audit(show, strings, stderr=subprocess.PIPE) as audit, audit.stderr:
        # Its last words find no room, as on a terminal that is paused.
        with open(f"/proc/self/fd/{audit.stderr.fileno()}", "wb", buffering=0) as pipe:
            os.set_blocking(pipe.fileno(), False)
            while pipe.write(b" "):
                pass
        (erasure,) = show.net.erase("site-1", PATIENTS[:1])
        (mark,) = eventually(lambda: list(show.site.glob("data/reading-*/awaited")))
        os.utime(mark, 2 * (time.time() - 49 * 3600,))
        audit.send_signal(signal.SIGCONT)
        assert audit.wait(PATIENCE_SECONDS) == -signal.SIGKILL
    (strings / "hold").unlink()
    eventually(lambda: show.net.persist("site-1", f"/v1/erasures/{erasure}")["state"] == "complete")


def test_the_systemd_unit_hides_neither_rays_sockets_nor_gpus():
    unit = configparser.ConfigParser(strict=False, interpolation=None)
    unit.read_string(text := (ROOT / "deploy/systemd/tamsin@.service").read_text())
    assert not any(
        unit.getboolean("Service", name, fallback=False) for name in ("PrivateTmp", "PrivateDevices")
    )
    assert "ReadWritePaths=/tmp" in text.splitlines()
    assert {"AF_UNIX", "AF_NETLINK"} <= set(unit["Service"]["RestrictAddressFamilies"].split())
