"""Three hubs are restored with their clocks set back, which founds a new etcd cluster. Later hub-2 goes back to a snapshot from before that, and hub-1 merely restarts.
Hub-1 must keep its sound member, although hub-2 remembers a higher generation of it (promise 20).
With `control`, no clock is set back."""

import glob
import sys
import time

from common import cli, put, rows
from harness import Cluster, binary, need, run, spawn
from lost_ledger_steps import back_up, restore, roll_back_in_place, snapshot, within


def await_votes(c: Cluster) -> None:
    c.until("three hubs vote", lambda: c.ask("site-1", "/v1/status")["hubs_voting"] == 3)
    stamps = [c.dir / hub / "data/ledger/etcd/stamp" for hub in c.hubs]
    c.until("each has stamped its member", lambda: all(stamp.exists() for stamp in stamps))
    time.sleep(3)  # each hub saves the others' generations once a second


def start_behind(c: Cluster, *hubs: str) -> None:
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    offset = "+0" if "control" in sys.argv else "-10m"
    clock = [f"LD_PRELOAD={library}", f"FAKETIME={offset}", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"]
    for hub in hubs:
        with open(c.dir / f"{hub}.log", "ab") as log:
            c.running[hub] = spawn(["env", *clock, binary(), "run", c.dir / hub], stdout=log)


def works(c: Cluster, patient: str) -> bool | None:
    def probe() -> bool:
        if b"tamsin recover" in c.call("site-1", "/v1/status").body:
            cli("recover", c.dir)
        return c.call("site-1", "/v1/erasures", {"patient_ids": [patient]}).status == 202

    return within(90, probe)


def check() -> str:
    c = Cluster(3, 3)
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2]) + rows("carl", [1, 2]))
    c.settle()
    await_votes(c)
    c.kill(*c.hubs)
    taken = snapshot(c, "hub-2")
    for hub in c.hubs:
        restore(c, hub, back_up(c, hub))
    start_behind(c, *c.hubs)
    need(works(c, "anna"), "set-up: the restored hubs do not work")
    await_votes(c)

    c.kill("hub-1", "hub-2")
    for path, _, _ in taken:
        path.parent.mkdir(parents=True, exist_ok=True)
    roll_back_in_place(c, "hub-2", taken)
    # Hub-1 must not get its member back before hub-2 can tell what it remembers.
    start_behind(c, "hub-2")
    c.until("hub-2 listens", lambda: c.call("hub-2", "/").status)
    start_behind(c, "hub-1")
    need(works(c, "bob"), "all three hubs are up, but they form no quorum")
    gave_up = "another hub remembers a later state" in (c.dir / "hub-1.log").read_text()
    need(not gave_up, "hub-1 gave up its sound member")
    return "ok"


run(check)
