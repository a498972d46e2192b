"""Keeps a worker from writing any file that could outlast an erasure.

The kernel's Landlock lets the trainer, and all that it starts, write only in a scratch folder that lies in memory.
"""

import contextlib
import fcntl
import os
import shutil
import struct
import sys
import tempfile
from pathlib import Path

from tamsin import machine

# Further places where the operator lets a worker write, separated by colons. No erasure reaches them.
WRITABLE = "TAMSIN_WRITABLE"

_MEMORY = Path("/dev/shm")
_PREFIX = "tamsin-scratch-"
# These are opened for writing, and keep nothing. CUDA names its threads through /proc.
_DEVICES = ["dev/null", "dev/zero", "dev/nvidia*", "dev/kfd", "dev/dri", "dev/dxg", "dev/accel", "proc"]

# From linux/landlock.h and linux/prctl.h. The system calls have these numbers on every architecture.
_CREATE_RULESET, _ADD_RULE, _RESTRICT_SELF = 444, 445, 446
_ASK_VERSION = _PATH_BENEATH = 1
_WRITE_FILE, _REMOVE_OR_MAKE, _REFER, _TRUNCATE = 1 << 1, 0x1FF0, 1 << 13, 1 << 14
_PR_SET_NO_NEW_PRIVS = 38


class Scratch:
    """One worker's temporary folder. It is locked for as long as the worker lives."""

    def __init__(self) -> None:
        _remove_abandoned()
        while True:
            self.path = Path(tempfile.mkdtemp(prefix=_PREFIX, dir=_MEMORY))
            # Another worker may take the folder for abandoned before it is locked.
            with contextlib.suppress(FileNotFoundError):
                fcntl.flock(os.open(self.path, os.O_RDONLY), fcntl.LOCK_EX)
                if self.path.exists():
                    return

    def empty(self) -> None:
        """Deletes the files. Folders stay, since libraries make theirs only once."""
        for folder, _, names in os.walk(self.path):
            for name in names:
                Path(folder, name).unlink(missing_ok=True)

    def remove(self) -> None:
        shutil.rmtree(self.path, ignore_errors=True)


def _remove_abandoned() -> None:
    """Removes the folders of workers that were killed together with their supervisors."""
    for path in _MEMORY.glob(f"{_PREFIX}*"):
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            folder = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
            stack.callback(os.close, folder)
            fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
            shutil.rmtree(path)


def confine(scratch: Scratch) -> None:
    """Confines this thread for good, and with it every thread and process that it starts."""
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
    for path, rights in [(path, writing) for path in folders] + [(path, _WRITE_FILE) for path in devices]:
        place = os.open(path, os.O_PATH)
        machine.call("syscall", _ADD_RULE, ruleset, _PATH_BENEATH, struct.pack("=Qi", rights, place), 0)
        os.close(place)
    machine.prctl(_PR_SET_NO_NEW_PRIVS, 1)
    machine.call("syscall", _RESTRICT_SELF, ruleset, 0)
    os.close(ruleset)
