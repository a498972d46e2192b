"""A member that saw an erased patient must stop by the end of the approved time, although the hub and the holder restart (promise 18).

Members may serve for 30 s while they are retrained. After a request, the hub is down for 25 s, and returns with a wall clock that is 25 s behind.
With `control`, the holder is not restarted."""

import glob
import os
import sys
import time

import records
from common import STAY, erase
from harness import Cluster, binary, need, now, run, scratch, spawn
from workers import quick, worker


def check() -> str:
    stall = scratch() / "stall"
    learner = quick(extra=f"while len(errors) > 64 and os.path.exists('{stall}'): time.sleep(0.1)")
    terms = ["--weight", 0.5, "--serve-while-retraining", "30s"]
    c = Cluster(1, 1, "--lease", "2s", "--worker", worker(learner), *terms)
    people = records.People(c.sites, 5_000)
    c.load(people.table)
    c.settle()
    stall.touch()
    erase(c, "site-1", next(iter(people.rows)), wait="accepted")
    accepted_at = now()
    time.sleep(2)
    c.kill("hub-1")
    time.sleep(25)
    if "control" not in sys.argv:
        c.kill("site-1")
        c.start("site-1")
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    slow = os.environ | {"LD_PRELOAD": library, "FAKETIME": "-25", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    with open(c.dir / "hub-1.log", "ab") as log:
        c.running["hub-1"] = spawn([binary(), "run", c.dir / "hub-1"], stdout=log, env=slow)
    c.ask("site-1", "/v1/network")
    time.sleep(max(0, accepted_at + 40 - now()))
    reply = c.call("site-1", "/v1/predict", STAY)
    need(reply.status != 200, "BUG: a member that saw the patient serves 10 s past the approved time")
    need(b"too little of the model" in reply.body, f"set-up: {reply.body}")
    return "ok"


run(check)
