"""What a worker needs to know of its machine, and to ask of it."""

import ctypes
import platform
import resource
from pathlib import Path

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


def keep_memory_private() -> None:
    """Has this process leave no core dump, and keeps other processes of its user from reading its memory."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    # The limit alone is ignored where dumps are piped to a collector.
    if ctypes.CDLL(None, use_errno=True).prctl(_PR_SET_DUMPABLE, 0, 0, 0, 0) != 0:
        raise OSError(ctypes.get_errno(), "cannot turn core dumps off")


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
