"""An erasure is complete, and the holder's audit trail proves it. Every node is then rebooted and restored by the runbook from an earlier backup.
The holder is restarted once more, after it has met the hub and before it has compared its trail. It then waits no longer, and the version that saw the patient answers again.

It breaks promises 9 and 16.
The cause is that `serve` (crates/api/src/lib.rs) asks `has_outlasted_restore` only if the site `may_have_gone_back`. The folder is stamped as current after the first welcome, while the trail's own note of the restore lasts until the comparison ends.
It would be right to leave the folder without its stamp until then.

With `control`, the holder is not restarted."""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from common import STAY, erase, put, reboot, rows
from harness import Cluster, end, need, run
from lost_ledger_steps import back_up, restore_by_the_runbook, trail


def check() -> str:
    c = Cluster(3, 1, "--shards", 1, "--slices", 1, "--lease", "2s")
    for site in c.sites:
        put(c, site, "".join(rows(f"{site}-P{n}", range(1, 5), hr=70 + n) for n in range(5)))
    # The comparison goes through all of the hospital's earlier requests.
    for part in range(6):
        erase(c, "site-2", *(f"R-{part}-{n}" for n in range(10_000)))
    tainted = c.settle()
    c.kill(*c.nodes)
    backups = {node: back_up(c, node) for node in c.nodes}
    c.start(*c.nodes)
    c.settle()
    (receipt,) = erase(c, "site-2", "site-2-P1")
    need(receipt["state"] == "complete", "set-up: the erasure is not complete")
    need(any(event["action"] == "patients_erased" for event in trail(c, "site-2")), "set-up: no line")

    c.kill(*c.nodes)
    reboot(c, *c.nodes)
    for node, backup in backups.items():
        restore_by_the_runbook(c, node, backup)

    def stamps() -> set[bytes]:
        data = c.dir / "site-2" / "data"
        try:
            return {(folder / "stamp").read_bytes() for folder in (data, data / "recovery-log")}
        except FileNotFoundError:
            return set()

    def is_known() -> bool:
        return c.call("site-1", f"/v1/erasures/{receipt['id']}").status == 200

    copied, is_over = stamps(), threading.Event()

    def count_stale_risks(site: str) -> int:
        stale = 0
        while not is_over.wait(0.002):
            reply = c.call(site, "/v1/predict", STAY)
            stale += reply.status == 200 and reply.json()["model_version"] == tainted
        return stale

    pool = ThreadPoolExecutor()
    counts = pool.map(count_stale_risks, ("site-1", "site-2"))
    try:
        c.start("hub-1", "site-1", "site-3")
        pool.submit(c.start, "site-2")
        c.until("the folder is stamped", lambda: (new := stamps()) and not new & copied, every_s=0.002)
        if "control" not in sys.argv:
            time.sleep(0.01)
            end(c.running.pop("site-2"))
            c.start("site-2")
        c.until("the erasure is known", is_known)
        need(c.settle() != tainted, "BUG: the version that saw her stays")
    finally:
        is_over.set()
    stale = sum(counts)
    need(not stale, f"BUG: the version that saw her gave {stale} more risks")
    return "ok"


run(check)
