"""An audit's own trainer is killed once while it retrains a shard, as by the kernel when memory is short.

By promises 27 and 182, the audit must not exit with 1, as it does for bits that disagree. With `control`, the trainer is not killed."""

import os
import signal
import subprocess
import sys
from pathlib import Path

from common import put
from harness import Cluster, binary, need, run, scratch, spawn
from workers import quick, worker

# Only the hospital's records have so many rows: 24,000, less the tenth that is held out. A trainer that waits shows that by its name.
WAIT = """while len(data.labels) > 20000 and os.path.exists("HOLD"):
            __import__("ctypes").CDLL(None).prctl(15, b"held")
            time.sleep(0.05)"""


def descendants(process: int) -> list[int]:
    lists = Path(f"/proc/{process}/task").glob("*/children")
    children = [int(child) for file in lists for child in file.read_text().split()]
    return children + [found for child in children for found in descendants(child)]


def waiting_trainers(audit: int) -> list[int]:
    try:
        return [pid for pid in descendants(audit) if Path(f"/proc/{pid}/comm").read_text() == "held\n"]
    except OSError:
        return []


def check() -> str:
    hold = scratch() / "hold"
    command = worker(quick(extra=WAIT.replace("HOLD", str(hold))))
    c = Cluster(1, 1, "--worker", command, "--shards", 1, "--slices", 1)
    hours = [(n, h) for n in range(3000) for h in range(1, 9)]
    put(
        c,
        "site-1",
        "".join(f"p{n},e1,{h},{70 + n % 30 + h},{int(n % 14 == 0 and h > 5)}\n" for n, h in hours),
    )
    c.settle()
    hold.touch()
    audit = spawn(
        [binary(), "audit", c.dir / "site-1", "--worker", command], stdout=subprocess.PIPE, text=True
    )
    trainers = c.until("the audit retrains the shard", lambda: waiting_trainers(audit.pid))
    if "control" not in sys.argv:
        os.kill(trainers[0], signal.SIGKILL)
    hold.unlink()
    said = audit.communicate(timeout=120)[0]
    need(
        audit.returncode in (0, 3), f"BUG: the audit of an honest site exits with {audit.returncode}: {said}"
    )
    return "ok"


run(check)
