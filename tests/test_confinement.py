"""What a worker might leave outside its scratch folder, or after its site has crashed."""

import contextlib
import ctypes
import os
import secrets
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from federation import TAMSIN, eventually
from puppetry import PATIENTS, Show, puppet
from ray_cluster import processes

PRELUDE = """
import ctypes, shutil, tempfile
libc = ctypes.CDLL(None, use_errno=True)
def must(result):
    if result == -1:
        raise OSError(ctypes.get_errno(), "refused")
"""


@pytest.fixture(autouse=True)
def strings(tmp_path, monkeypatch):
    (tmp_path / "strings").mkdir()
    for name in ("STRINGS", "TAMSIN_WRITABLE"):
        monkeypatch.setenv(name, str(tmp_path / "strings"))
    return tmp_path / "strings"


def living():
    return {process for process, _ in processes()}


def check(folder, code):
    worker = f"{sys.executable} -m tamsin.worker {puppet(folder, PRELUDE + code)}"
    return subprocess.run(
        [TAMSIN, "learner", "check", worker], cwd=folder, capture_output=True, text=True, check=False
    )


def descendants(parent):
    threads = Path(f"/proc/{parent}/task").iterdir()
    children = [int(child) for thread in threads for child in (thread / "children").read_text().split()]
    return {
        *children,
        *(process for child in children for process in descendants(child)),
    }


@pytest.mark.parametrize(
    "code",
    [
        "os.setxattr('.', 'user.cache', b'190')",
        "os.setxattr(os.open('.', os.O_RDONLY), 'user.cache', b'190')",
        "must(libc.shmget(KEY, 4096, 0o1600))",
        "must(libc.msgget(KEY, 0o1600))",
        "must(libc.semget(KEY, 1, 0o1600))",
        "must(libc.mq_open(b'/tamsin-KEY', os.O_CREAT | os.O_RDONLY, 0o600, None))",
        # This is add_key(2), into the thread's own keyring.
        "must(libc.syscall({'x86_64': 248, 'aarch64': 217}[os.uname().machine], b'user', b'k', b'190', 3, -1))",
    ],
    ids=[
        "xattr",
        "xattr of an open file",
        "shared memory",
        "messages",
        "semaphores",
        "POSIX queue",
        "key",
    ],
)
def test_a_learner_cannot_keep_anything_in_attributes_or_in_the_kernel(tmp_path, code):
    key, libc = 1 + secrets.randbits(30), ctypes.CDLL(None)
    try:
        done = check(tmp_path, code.replace("KEY", str(key)))
    finally:
        libc.shmctl(libc.shmget(key, 0, 0), 0, None)
        libc.msgctl(libc.msgget(key, 0), 0, None)
        libc.semctl(libc.semget(key, 0, 0), 0, 0)
        libc.mq_unlink(f"/tamsin-{key}".encode())
    assert done.returncode == 1 and "PermissionError" in done.stderr.splitlines()[-1], done.stderr


def test_a_learner_can_copy_a_file_but_changes_no_files_mode_or_times(tmp_path):
    (outside := tmp_path / "outside").touch(0o600)
    before = outside.stat()
    lines = [
        "shutil.copy2('outside', tempfile.gettempdir())",
        "(touched := Path(tempfile.gettempdir(), 'touched')).touch()",
        "assert touched.exists()",
        "os.chmod('outside', 0o644)",
        "os.utime('outside', (190, 190))",
    ]
    done = check(tmp_path, "\n".join(lines))
    assert done.returncode == 0, done.stderr
    assert (outside.stat().st_mode, outside.stat().st_mtime_ns) == (
        before.st_mode,
        before.st_mtime_ns,
    )


def test_a_learner_can_name_its_threads_as_cuda_does_but_can_empty_no_file(tmp_path):
    """CUDA opens this file with O_TRUNC. If that is refused, it reports that there is no GPU."""
    done = check(tmp_path, "Path('/proc/thread-self/comm').write_text('cuda')")
    assert done.returncode == 0, done.stderr

    (outside := tmp_path / "outside").write_text("kept")
    done = check(tmp_path, "open('outside', 'w')")
    assert (done.returncode, outside.read_text()) == (1, "kept"), done.stderr


def test_a_site_that_starts_ends_its_own_frozen_workers_and_no_others(federation, tmp_path, strings):
    spill = """
    if (stay := Path(os.environ["STRINGS"], "stay")).exists() and data.count == 2:
        Path(os.environ["TMPDIR"], "rows").write_bytes(data.inputs.tobytes())
        stay.with_name("scratch").symlink_to(os.environ["TMPDIR"])
        while stay.exists():
            pass
    """
    show = Show(federation, tmp_path, spill)
    # A frozen `cat` passes on no hang-up, and nothing wakes a session of its own.
    show.edit("workers.toml", '"env"', '"setsid", "sh", "-c", "cat | $0 $@", "env"')
    show.begin().settled_version()
    (strings / "stay").touch()
    show.net.erase("site-1", PATIENTS[:1])
    eventually((strings / "scratch/rows").exists)
    frozen = descendants(show.net.processes["site-1"].pid)
    handles = [os.pidfd_open(process) for process in frozen]
    command = [sys.executable, "-m", "tamsin.worker", show.learner]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as stranger:
        try:
            assert stranger.stdout.read(1)
            for process in frozen:
                os.kill(process, signal.SIGSTOP)
            show.net.kill("site-1")
            (strings / "stay").unlink()
            assert frozen <= living()

            # No new worker can start, so the site itself has to remove the folder.
            show.edit("workers.toml", '"setsid"', '"false"')
            show.net.start("site-1")
            eventually(show.status)
            assert not frozen & living() and not (strings / "scratch").exists()
            assert stranger.poll() is None
        finally:
            for handle in handles:
                with contextlib.suppress(ProcessLookupError):
                    signal.pidfd_send_signal(handle, signal.SIGKILL)
                os.close(handle)
    show.edit("workers.toml", '"false"', '"setsid"')
    show.settled_version()
