"""Syncs take 0.6 s (or the number of ms given) at both followers, and the leader is killed and stays down.
No prediction is answered again for as long as the disks stay slow.

It breaks promises 20 and 174.
Likely cause: with a hub down, `all_answered_at` (crates/ledger/src/etcd/delay.rs) never advances, so every round of writes
takes longer than the 4 s of absence.rs, and the hubs say "catching up with the others" again and again.
Right: another hub leads within a minute.

With `control`, the leader is not killed. With `one`, only one follower is slow."""
import subprocess
import sys
import time
from pathlib import Path

from common import STAY, put, rows
from harness import Cluster, need, now, run


def kids(pid): return [k for t in Path(f"/proc/{pid}/task").iterdir() for k in (t / "children").read_text().split()]
def check():
    ms = next((a for a in sys.argv if a.isdigit()), "600")
    c = Cluster(2, 3, "--lease", "27s")
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=90)); c.settle()
    st = lambda: c.ask("site-1", "/v1/status")
    c.until("three vote", lambda: st()["hubs_voting"] == 3); time.sleep(4)
    leader = c.until("a leader", lambda: st()["leader"])
    slow = [h for h in c.hubs if h != leader][: 1 if "one" in sys.argv else 2]
    for h in slow:
        pids = ",".join([str(c.running[h].pid), *kids(c.running[h].pid)])
        subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_enter={ms}000", "-p", pids])
    time.sleep(6); leader = st()["leader"] or leader
    if "control" not in sys.argv: c.kill(leader)
    t = now(); ok, first = [], None
    while now() < t + 80:
        if not first and st()["leader"] not in (None, leader): first = round(now() - t, 1)
        ok.append(c.call("site-1", "/v1/predict", STAY).status == 200); time.sleep(1)
    print("new leader after", first, "".join(".+"[x] for x in ok))
    need(any(ok[-15:]), f"BUG: 80 s after the leader's death, with syncs of {ms} ms, predictions are still refused")
    return "ok"
run(check)
