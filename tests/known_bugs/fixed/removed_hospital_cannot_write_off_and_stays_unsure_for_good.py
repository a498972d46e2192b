"""A hospital loses its disk while the hub is restored from a backup, and is removed after the recovery. `tamsin missing --write-off-all` must work there. Later erasures must not name it as unsure, and its `records_missing` must end, also across a restart.

With `control`, the hub is emptied instead, so that the ledger names no missing patient."""

import sys

from common import cli, erase, put, rows, say
from harness import Cluster, need, run
from lost_ledger_steps import back_up, halted, recover, remove_the_last, restore, within


def check() -> str:
    c = Cluster(4, 1, "--shards", 1, "--slices", 1, "--lease", "2s")
    put(c, "site-1", rows("patient", range(1, 5)))
    put(c, "site-4", rows("lost", range(1, 5), hr=95))
    c.settle()
    c.kill("hub-1")
    backup = back_up(c, "hub-1")
    c.start("hub-1")
    put(c, "site-1", rows("other", range(1, 5), hr=60))
    c.settle()

    c.kill("hub-1", "site-4")
    restore(c, "hub-1", None if "control" in sys.argv else backup)
    restore(c, "site-4")
    c.start("hub-1", "site-4")
    halted(c, "site-1")
    recover(c)
    c.until("site-4 misses records", lambda: c.ask("site-4", "/v1/status")["records_missing"])
    remove_the_last(c)

    written_off, said = cli("missing", c.dir / "site-4", "--write-off-all")
    say(said)
    erased, said = cli("erase", c.dir / "site-1", "patient", "--yes")
    say(said)
    need(
        (written_off, erased) == (0, 0),
        f"BUG: the write-off exited with {written_off}, and another hospital's erasure with {erased}",
    )

    def is_whole() -> bool:
        reply = c.call("site-4", "/v1/records/missing", {"patient_ids": ["lost"]})
        is_listed = reply.status != 200 or reply.json()["missing"] != [False]
        return not is_listed and not c.ask("site-4", "/v1/status")["records_missing"]

    need(within(60, is_whole), "BUG: the alarm outlasts the write-off")
    c.kill("site-4")
    c.start("site-4")
    need(within(60, is_whole), "BUG: a restart has brought the alarm back")
    (receipt,) = erase(c, "site-1", "lost")
    need(receipt["state"] == "complete", "BUG: the erasure of the patient who was written off stays open")
    outcome = c.ask("site-1", f"/v1/erasures/{receipt['id']}")["outcome"]
    need(outcome == "erased", "BUG: the write-off has taken the patient off the roster")
    return "ok"


run(check)
