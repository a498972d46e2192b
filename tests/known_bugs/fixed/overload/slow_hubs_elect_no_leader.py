"""Every sync takes 1.2 s at two of three hubs, and then the leader restarts, so etcd needs an election.
Requests must be taken again while the disks are still slow. Once those are quick, the members must go back to their usual election timeout."""

import os
import subprocess
from pathlib import Path

from common import put, rows
from harness import Cluster, end, need, run, spawn

DELAY = ["-e", "trace=fdatasync,fsync", "-e", "inject=fdatasync,fsync:delay_enter=1200000"]


def slow_down(pid: int) -> subprocess.Popen:
    threads = Path(f"/proc/{pid}/task").iterdir()
    members = [child for thread in threads for child in (thread / "children").read_text().split()]
    pids = ",".join([str(pid), *members])
    return spawn(["strace", "-f", "-qq", "-o", os.devnull, *DELAY, "-p", pids], stdout=subprocess.DEVNULL)


def check() -> str:
    c = Cluster(1, 3, "--lease", "27s")

    def takes(patient: str) -> bool:
        return c.call("site-1", "/v1/erasures", {"patient_ids": [patient]}).status == 202

    def logs() -> str:
        return "".join((c.dir / f"{hub}.log").read_text() for hub in c.hubs)

    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2]))
    c.until("three hubs vote", lambda: c.ask("site-1", "/v1/status")["hubs_voting"] == 3)
    leader = c.until("a leader", lambda: c.ask("site-1", "/v1/status")["leader"])
    tracers = [slow_down(c.running[hub].pid) for hub in c.hubs if hub != leader]
    c.kill(leader)
    c.until("a member gets more time", lambda: "longer election timeout" in logs())
    c.start(leader)
    c.until("a request is taken", lambda: takes("anna"), 300)
    for tracer in tracers:
        end(tracer)
    c.until("both followers go back", lambda: logs().count("usual election timeout") >= 2, 200)
    c.until("another request is taken", lambda: takes("bob"))
    need("giving up this hub's etcd member" not in logs(), "a sound member was given up")
    return "ok"


run(check)
