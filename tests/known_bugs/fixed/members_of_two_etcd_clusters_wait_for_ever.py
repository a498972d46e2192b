"""Three hubs are restored, which founds a new etcd cluster. Later hub-2 goes back to a snapshot from before that, and hub-1 comes back empty.
The hubs must form a quorum again by themselves (promises 52 and 174).
With `control`, hub-2's snapshot is from after the restore."""

import sys
import time

from common import cli, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import back_up, restore, roll_back_in_place, snapshot, within


def voting(c: Cluster) -> None:
    c.until("three hubs vote", lambda: c.ask("site-1", "/v1/status")["hubs_voting"] == 3)


def take_snapshot(c: Cluster) -> list:
    c.kill("hub-2")
    taken = snapshot(c, "hub-2")
    c.start("hub-2")
    return taken


def works(c: Cluster, patient: str, seconds: int) -> bool | None:
    def probe() -> bool:
        if b"tamsin recover" in c.call("site-1", "/v1/status").body:
            cli("recover", c.dir)
        return c.call("site-1", "/v1/erasures", {"patient_ids": [patient]}).status == 202

    return within(seconds, probe)


def check() -> str:
    c = Cluster(3, 3)
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2]) + rows("carl", [1, 2]))
    c.settle()
    voting(c)
    c.kill("hub-3")
    time.sleep(75)  # hub-2's generation goes on, and hub-3's does not
    c.kill("hub-1", "hub-2")
    taken = snapshot(c, "hub-2")
    for hub in c.hubs:
        restore(c, hub, back_up(c, hub))
    c.start(*c.hubs)
    need(works(c, "anna", 60), "set-up: the restored hubs do not work")
    voting(c)
    time.sleep(15)
    if "control" in sys.argv:
        taken = take_snapshot(c)
        time.sleep(10)
    c.settle()

    c.kill("hub-1", "hub-2")
    restore(c, "hub-1")
    for path, _, _ in taken:
        path.parent.mkdir(parents=True, exist_ok=True)
    roll_back_in_place(c, "hub-2", taken)
    c.start("hub-1", "hub-2")
    if works(c, "bob", 90):
        return "ok"
    c.kill(*c.hubs)
    c.start(*c.hubs)
    after = (
        "though a restart of the hubs mends it" if works(c, "bob", 45) else "nor after a restart of them all"
    )
    s = c.ask("site-1", "/v1/status")
    need(
        False,
        f"BUG: all three hubs are up, but no request is taken in 90 s, {after}; "
        f"serving={s['serving']}, trouble={s['trouble']}",
    )


run(check)
