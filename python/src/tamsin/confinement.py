"""Keeps a worker from writing any file that could outlast an erasure.

The kernel's Landlock lets the trainer, and all that it starts, write only in a scratch folder that lies in memory.
A seccomp filter covers the other places that outlast a process. Neither holds back a hostile learner, which has the network.
"""

import contextlib
import errno
import fcntl
import os
import resource
import secrets
import select
import shutil
import signal
import socket
import struct
import sys
import tempfile
import time
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from tamsin import machine, seccomp

# Further places where the operator lets a worker write, separated by colons. No erasure reaches them.
# That is why there are none by default. They let a library run that insists on its own folder, or a worker
# on a kernel that cannot confine it; that gain was not measured. Name only places in memory, or "/" if you
# confine the worker yourself. See journal/decisions/confining-a-worker.md.
WRITABLE = "TAMSIN_WRITABLE"

_MEMORY = Path("/dev/shm")
_PREFIX = "tamsin-scratch-"
# These are opened for writing, and keep nothing. CUDA names its threads through /proc, and opens those files
# with O_TRUNC. If that is refused, it finds no GPU.
_DEVICES = ["dev/null", "dev/zero", "dev/nvidia*", "dev/kfd", "dev/dri", "dev/dxg", "dev/accel", "proc"]

# From linux/landlock.h and linux/prctl.h. The system calls have these numbers on every architecture.
_CREATE_RULESET, _ADD_RULE, _RESTRICT_SELF = 444, 445, 446
_ASK_VERSION = _PATH_BENEATH = 1
_WRITE_FILE, _REMOVE_OR_MAKE, _REFER, _TRUNCATE = 1 << 1, 0x1FF0, 1 << 13, 1 << 14
_PR_SET_NO_NEW_PRIVS = 38

# Linux no longer enforces this limit. Every descendant inherits it and any process of the user can read it, so a
# run's processes carry their folder's number in it. They can then be found even in a session of their own.
_RLIMIT_LOCKS = 10
_MARKS = range(1 << 61, 1 << 62)
_RUN_BITS = 29
# Those that only carry a run's records have its number as their soft limit, since a hard one is for good.
_SOFT, _HARD = 0, 1
_SWEEP_SECONDS = 10


class Scratch:
    """One run's temporary folder. It is locked for as long as the run's supervisor has it."""

    def __init__(self) -> None:
        _remove_abandoned()
        # The folder's number holds 32 bits of its site's mark, by which crates/worker/src/leftovers.rs finds it.
        site = resource.getrlimit(resource.RLIMIT_RSS)[1] & 0xFFFFFFFF
        while True:
            self.mark = _MARKS.start | site << _RUN_BITS | secrets.randbits(_RUN_BITS)
            self.path = _MEMORY / f"{_PREFIX}{self.mark}"
            # Another worker may take the folder for abandoned before it is locked.
            with contextlib.suppress(FileExistsError, FileNotFoundError):
                self.path.mkdir(0o700)
                self.lock = os.open(self.path, os.O_RDONLY)
                fcntl.flock(self.lock, fcntl.LOCK_EX)
                if self.path.exists():
                    return

    def remove(self) -> None:
        """Raises if anything is left."""
        _remove_tree(self.path)
        os.close(self.lock)


def _remove_tree(folder: Path) -> None:
    """Removes even the folders that a learner has made read-only."""
    folder.chmod(0o700)
    for parent, names, _ in os.walk(folder):
        for inner in (Path(parent, name) for name in names):
            if not inner.is_symlink():
                inner.chmod(0o700)
    shutil.rmtree(folder)


def _remove_abandoned() -> None:
    """Removes the processes and the folders of runs whose supervisors were killed."""
    for path in _MEMORY.glob(f"{_PREFIX}*"):
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            folder = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
            stack.callback(os.close, folder)
            fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
            mark = path.name.removeprefix(_PREFIX)
            while mark.isdecimal() and int(mark) in _MARKS and _kill_marked(int(mark), [_HARD]):
                time.sleep(0.01)
            _remove_tree(path)


def join_run(mark: int) -> None:
    """Has a `sweep` of that run end this process too."""
    # This fails only where an operator has lowered the limit.
    with contextlib.suppress(ValueError):
        resource.setrlimit(_RLIMIT_LOCKS, (mark, resource.getrlimit(_RLIMIT_LOCKS)[_HARD]))


def sweep(run: dict[str, Any]) -> bool:
    """Ends a run that its site has lost, frozen or not. True only if nothing is left of it, wherever it was."""
    here, mark = machine.whereabouts(), run["number"]
    if run["boot"] != here["boot"]:
        return bool(here["machine"]) and run["machine"] == here["machine"]
    if run["space"] != here["space"] or mark not in _MARKS:
        return False
    deadline = time.monotonic() + _SWEEP_SECONDS
    while _kill_marked(mark, [_SOFT, _HARD]):
        if time.monotonic() > deadline:
            return False
        time.sleep(0.01)
    folder = _MEMORY / f"{_PREFIX}{mark}"
    with contextlib.suppress(OSError):
        _remove_tree(folder)
    return not folder.exists()


def _kill_marked(mark: int, kinds: list[int]) -> bool:
    """Whether any process that has this mark in one of these kinds of limit may still have had memory."""
    found = False
    for process in _possible_processes():
        try:
            limits = _lock_limits(process)
        except OSError:
            continue
        if any(limits[kind] == mark for kind in kinds):
            with contextlib.suppress(OSError):
                os.kill(process, signal.SIGKILL)
            found |= _may_have_memory(process)
    return found


def _may_hide_processes() -> bool:
    return "hidepid=" in Path("/proc/self/mountinfo").read_text(errors="replace")


def _possible_processes() -> Iterable[int]:
    """Under `hidepid`, /proc does not list a process with private memory, so every possible id is tried."""
    if _may_hide_processes():
        return range(1, int(Path("/proc/sys/kernel/pid_max").read_text()))
    return map(int, filter(str.isdecimal, os.listdir("/proc")))


def _lock_limits(process: int) -> Sequence[int]:
    try:
        return resource.prlimit(process, _RLIMIT_LOCKS)
    except PermissionError:
        # That call is refused even for a process of the same user, if it has another group.
        limits = Path(f"/proc/{process}/limits").read_text().partition("Max file locks")[2]
        return [int(limit) if limit.isdecimal() else -1 for limit in [*limits.split(), "", ""][:2]]


def _may_have_memory(process: int) -> bool:
    with contextlib.suppress(OSError):
        return b"VmRSS" in Path(f"/proc/{process}/status").read_bytes()
    # It has gone or is hidden. A process's handle becomes readable once it has ended.
    try:
        with open(machine.open_process(process), "rb", buffering=0) as handle:
            return not select.select([handle], [], [], 0)[0]
    except OSError as error:
        # The id of a thread has no handle, and its process is found under its own id.
        return error.errno not in (errno.ESRCH, errno.EINVAL, errno.ENOENT)


def _is_out_of_the_sites_sight() -> bool:
    """Whether the site would sweep this run itself, and could read its mark neither in /proc nor by `prlimit`."""
    credentials = struct.Struct("iII")
    try:
        with socket.fromfd(0, socket.AF_UNIX, socket.SOCK_STREAM) as link:
            peer = link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, credentials.size)
    except OSError:
        return False
    _, user, group = credentials.unpack(peer)
    return user == os.geteuid() and set(os.getresgid()) != {group} and _may_hide_processes()


def confine(scratch: Scratch) -> None:
    """Confines this thread for good, and with it every thread and process that it starts."""
    os.close(scratch.lock)
    if _is_out_of_the_sites_sight():
        sys.exit(
            "under `hidepid`, a site cannot find what a worker of its user and another group has left behind. "
            "Add that group to the site's user instead of changing to it, or run the worker as a user of its own"
        )
    # This fails only where an operator has lowered the limit.
    with contextlib.suppress(ValueError):
        resource.setrlimit(_RLIMIT_LOCKS, (scratch.mark, scratch.mark))
    os.environ["TMPDIR"] = tempfile.tempdir = str(scratch.path)
    folders = [scratch.path, *map(Path, filter(None, os.environ.get(WRITABLE, "").split(":")))]
    if Path("/") in folders:
        return
    try:
        version = machine.call("syscall", _CREATE_RULESET, 0, 0, _ASK_VERSION)
    except OSError:
        sys.exit(
            "this system has no Landlock (Linux 5.13), so nothing would stop the learner from writing records "
            f"to a disk. Turn Landlock on, or confine the worker yourself and set {WRITABLE}=/"
        )
    writing = _WRITE_FILE | _REMOVE_OR_MAKE | _REFER * (version >= 2) | _TRUNCATE * (version >= 3)
    ruleset = machine.call("syscall", _CREATE_RULESET, struct.pack("=Q", writing), 8, 0)
    devices = [path for pattern in _DEVICES for path in Path("/").glob(pattern)]
    opening = writing & (_WRITE_FILE | _TRUNCATE)
    for path, rights in [(path, writing) for path in folders] + [(path, opening) for path in devices]:
        place = os.open(path, os.O_PATH)
        machine.call("syscall", _ADD_RULE, ruleset, _PATH_BENEATH, struct.pack("=Qi", rights, place), 0)
        os.close(place)
    machine.prctl(_PR_SET_NO_NEW_PRIVS, 1)
    machine.call("syscall", _RESTRICT_SELF, ruleset, 0)
    os.close(ruleset)
    seccomp.filter_calls(f"Confine the worker yourself, and set {WRITABLE}=/")
