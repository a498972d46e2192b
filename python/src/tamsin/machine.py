"""What a worker needs to know of its machine, and to ask of it."""

import contextlib
import ctypes
import hashlib
import os
import platform
import resource
from pathlib import Path

_PIDFD_OPEN = 434
_MFD_CLOEXEC = 1
_PR_SET_DUMPABLE = 4


def processor() -> str:
    """The kind of processor, as far as numerical libraries choose their arithmetic by it."""
    first = Path("/proc/cpuinfo").read_text().partition("\n\n")[0]
    facts = {
        name.strip(): value.strip() for name, _, value in (it.partition(":") for it in first.split("\n"))
    }
    maker = facts.get("vendor_id") or facts.get("CPU implementer", "")
    flags = (facts.get("flags") or facts.get("Features", "")).split()
    widest = next((flag for flag in ("avx512f", "avx2", "sve", "asimd") if flag in flags), "")
    return " ".join(filter(None, [platform.machine(), maker, widest]))


def whereabouts() -> dict[str, str]:
    """Where this process runs. Processes of one `boot` and `space` can end each other and remove each other's files."""
    host, machine_id = platform.node(), _read(Path("/etc/machine-id")).strip()
    return {
        "host": host,
        # Clones share an id, and containers a name. Without both, a new boot might be another machine's.
        "machine": hashlib.sha256(f"{machine_id} {host}".encode()).hexdigest()[:16] if machine_id else "",
        "boot": Path("/proc/sys/kernel/random/boot_id").read_text().strip(),
        "space": f"{os.stat('/proc/self/ns/pid').st_ino}-{os.stat('/dev/shm').st_dev}-{os.geteuid()}",
    }


def name_of(file: int) -> str:
    """A name for an open socket that no other has, on any machine."""
    status = os.fstat(file)
    return f"{whereabouts()['boot']} {status.st_dev} {status.st_ino}"


def call(function: str, *arguments: int | bytes) -> int:
    """Calls a function of the C library that reports a failure as -1."""
    words = [ctypes.c_long(argument) if isinstance(argument, int) else argument for argument in arguments]
    result: int = getattr(ctypes.CDLL(None, use_errno=True), function)(*words)
    if result == -1:
        raise OSError(ctypes.get_errno(), f"{function} failed: {os.strerror(ctypes.get_errno())}")
    return result


def prctl(option: int, value: int) -> None:
    call("prctl", option, value, 0, 0, 0)


def open_process(process: int) -> int:
    """A pidfd. Not every build of Python has `os.pidfd_open`."""
    return call("syscall", _PIDFD_OPEN, process, 0)


def _memfd_create(name: str) -> int:
    return call("memfd_create", name.encode(), _MFD_CLOEXEC)


# conda-forge's Python lacks this function. It is supplied here, because a change to the modules that call it would
# change every learner's fingerprint.
vars(os).setdefault("memfd_create", _memfd_create)


def keep_memory_private() -> None:
    """Has no core dump hold the memory of this process or of any that it starts, and keeps other processes
    of its user from reading it. crates/terminal/src/program.rs does the same, and says why it takes three steps.
    """
    size = 0 if resource.getrlimit(resource.RLIMIT_CORE)[1] == 0 else 1
    resource.setrlimit(resource.RLIMIT_CORE, (size, size))
    # A kernel that was built without core dumps has no such file.
    with contextlib.suppress(OSError):
        Path("/proc/self/coredump_filter").write_text("0")
    prctl(_PR_SET_DUMPABLE, 0)


def may_swap(root: Path = Path("/")) -> bool:
    """Whether the system might write this process's memory to a disk."""
    devices = _read(root / "proc/swaps").splitlines()[1:]
    if all(device.startswith("/dev/zram") for device in devices):
        return False
    group = Path(_read(root / "proc/self/cgroup").rpartition("::/")[2].strip())
    limits = [root / "sys/fs/cgroup" / level / "memory.swap.max" for level in [group, *group.parents]]
    return all(_read(limit).strip() != "0" for limit in limits)


def _read(file: Path) -> str:
    return file.read_text() if file.exists() else ""
