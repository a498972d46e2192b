"""An erasure is complete, and the holder's audit trail proves it. Every node is then rebooted and restored by the runbook from an earlier backup. Neither the holder nor another site may give a risk from the version that saw the patient, however long the trail is.

With `control`, the backups are made after the erasure."""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from common import STAY, erase, put, reboot, rows
from harness import Cluster, need, run
from lost_ledger_steps import back_up, restore_by_the_runbook, trail


def check() -> str:
    c = Cluster(3, 1, "--shards", 1, "--slices", 1, "--lease", "2s")
    for site in c.sites:
        put(c, site, "".join(rows(f"{site}-P{n}", range(1, 5), hr=70 + n) for n in range(5)))
    tainted = c.settle()

    def erase_her() -> str:
        (receipt,) = erase(c, "site-2", "site-2-P1")
        need(receipt["state"] == "complete", "set-up: the erasure is not complete")
        return receipt["id"]

    erasure = "control" in sys.argv and erase_her()
    c.settle()
    c.kill(*c.nodes)
    backups = {node: back_up(c, node) for node in c.nodes}
    c.start(*c.nodes)
    c.settle()
    erasure = erasure or erase_her()
    # A storm of requests, and a search for the patients of a registry, make the trail longer.
    erase(c, "site-2", *(f"R-{n}" for n in range(5_000)))
    for part in range(4):
        c.ask("site-2", "/v1/erasures/find", {"patient_ids": [f"L-{part}-{n}" for n in range(50_000)]})
    need(any(event["action"] == "patients_erased" for event in trail(c, "site-2")), "set-up: no line")
    need(c.settle() != tainted, "set-up: the version has not changed")

    c.kill(*c.nodes)
    reboot(c, *c.nodes)
    for node, backup in backups.items():
        restore_by_the_runbook(c, node, backup)

    is_over = threading.Event()

    def count_stale_risks(site: str) -> int:
        stale = 0
        while not is_over.is_set():
            reply = c.call(site, "/v1/predict", STAY)
            stale += reply.status == 200 and reply.json()["model_version"] == tainted
        return stale

    counts = ThreadPoolExecutor().map(count_stale_risks, ("site-1", "site-2"))
    try:
        c.start(*c.nodes)
        c.until("the erasure is known", lambda: c.call("site-1", f"/v1/erasures/{erasure}").status == 200)
        need(c.settle() != tainted, "BUG: the version that saw her stays")
    finally:
        is_over.set()
    stale = sum(counts)
    need(not stale, f"BUG: the version that saw her gave {stale} more risks")
    for site in ("site-1", "site-2"):
        need(c.ask(site, "/v1/predict", STAY)["model_version"] != tainted, "BUG: that version still answers")
    return "ok"


run(check)
