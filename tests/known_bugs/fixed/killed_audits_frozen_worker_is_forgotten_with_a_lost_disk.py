"""An audit's worker is frozen while it has a shard. The site stops, the audit is killed, and the site loses `data/`.
No erasure of a patient of that shard may complete while the worker has the patient in memory (promise 194).

With `control`, the site keeps `data/`."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from common import erase, put, rows
from harness import Cluster, binary, cleanup, need, run, scratch, spawn
from workers import quick, state_after, worker


def end_process(handle: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        signal.pidfd_send_signal(handle, signal.SIGKILL)


def check() -> str:
    folder = scratch()
    stall, has_shard = folder / "stall", folder / "has-shard"
    stalls = f"if len(errors) == 5 and os.path.exists('{stall}'): print(os.getpid(), os.getppid(), file=open('{has_shard}', 'w'), flush=True); time.sleep(600)"
    # Like a worker on another machine, this one hears of a hang-up only through a relay.
    (folder / "relay.sh").write_text(
        f'cat | TAMSIN_WRITABLE={folder} {worker(quick(extra=stalls))} "$@" | cat'
    )
    command = f"setsid --fork --wait sh {folder}/relay.sh"
    c = Cluster(1, 1, "--worker", command, "--shards", 1, "--slices", 1)
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2, 3]))
    c.settle()
    stall.touch()
    audit = spawn([binary(), "audit", c.dir / "site-1", "--worker", command], stdout=subprocess.DEVNULL)
    c.until("the audit's worker has the shard", has_shard.exists)
    trainer, supervisor = map(int, c.until("it has said who it is", lambda: has_shard.read_text().split()))
    session = subprocess.check_output(["pgrep", "--session", str(os.getsid(supervisor))])
    for process in map(int, session.split()):
        os.kill(process, signal.SIGSTOP)
        cleanup.callback(end_process, os.pidfd_open(process))
    c.kill("site-1")
    audit.kill()
    audit.wait()
    if "control" not in sys.argv:
        shutil.rmtree(c.dir / "site-1/data")
        (c.dir / "site-1/data").mkdir(0o700)
    c.start("site-1")
    (erasure,) = erase(c, "site-1", "anna", wait="fenced")
    if state_after(c, "site-1", erasure, 30) == "complete":
        status = Path(f"/proc/{trainer}/status")
        has_memory = status.exists() and "VmRSS" in status.read_text()
        need(not has_memory, "BUG: the erasure is complete while an audit's worker has the patient")
    return "ok"


run(check)
