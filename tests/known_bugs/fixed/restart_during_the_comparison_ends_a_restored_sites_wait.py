"""An erasure is complete. Every node is then rebooted and restored from an earlier backup, with its audit trail kept. The holder is restarted once more, after the hub has welcomed it and while the other hospitals are paused.
The version that saw the patient must never answer again (promises 9 and 16).

With `control`, the holder is not restarted."""

import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from common import STAY, erase, put, reboot, rows
from harness import Cluster, end, need, run
from lost_ledger_steps import back_up, restore_by_the_runbook, trail, within


def check() -> str:
    c = Cluster(3, 1, "--shards", 1, "--slices", 1, "--lease", "2s")
    for site in c.sites:
        put(c, site, "".join(rows(f"{site}-P{n}", range(1, 5), hr=70 + n) for n in range(5)))
    # These make the trail and the recovery log long.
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

    def trouble(site: str) -> str:
        return c.ask(site, "/v1/status")["trouble"] or ""

    def stamps() -> set[bytes]:
        data = c.dir / "site-2" / "data"
        try:
            return {(folder / "stamp").read_bytes() for folder in (data, data / "recovery-log")}
        except FileNotFoundError:
            return set()

    def has_gone_as_far_as_it_can() -> bool:
        """It waits in a recovery, or else it takes its folder for current."""
        return "vouch" in trouble("site-2") or bool((new := stamps()) and not new & copied)

    def is_known() -> bool:
        return c.call("site-1", f"/v1/erasures/{receipt['id']}").status == 200

    copied, is_over = stamps(), threading.Event()

    def count_stale_risks(site: str) -> int:
        stale = 0
        while not is_over.wait(0.002):
            reply = c.call(site, "/v1/predict", STAY)
            stale += reply.status == 200 and reply.json()["model_version"] == tainted
        return stale

    # The others greet the hub, and are paused before it can go on.
    c.start("hub-1", "site-1", "site-3")
    for site in ("site-1", "site-3"):
        c.until("it greets the hub", lambda site=site: "tamsin recover" in trouble(site), 30)
    c.signal(signal.SIGSTOP, "site-1", "site-3")
    counts = ThreadPoolExecutor().map(count_stale_risks, ("site-1", "site-2"))
    try:
        c.start("site-2")
        c.until("it is welcomed", has_gone_as_far_as_it_can)
        if "control" not in sys.argv:
            end(c.running.pop("site-2"))
            c.start("site-2")
        within(5, lambda: c.call("site-2", "/readyz").status == 200)
        c.signal(signal.SIGCONT, "site-1", "site-3")
        c.until("the erasure is known", is_known)
        need(c.settle() != tainted, "BUG: the version that saw her stays")
    finally:
        is_over.set()
    stale = sum(counts)
    need(not stale, f"BUG: the version that saw her gave {stale} more risks")
    return "ok"


run(check)
