"""How long a lost ledger stops predictions and requests: `TAMSIN=target/release/tamsin lost_ledger.py SITES ERASURES [OTHERS]`.

It starts one hub and the sites on this machine, erases that many held patients beside OTHERS who stay, and empties the hub.
Afterwards every list must be complete at the time that its client was told."""

import os
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TESTS = Path(__file__).parents[2] / "tests"
sys.path += [str(TESTS), str(TESTS / "known_bugs" / "support")]

from harness import Cluster, binary, need, now, run, spawn
from heavy_use import (
    Probe,
    accepts_a_request,
    batches,
    load_bystanders,
    load_patients,
    numbered,
    predicts,
    prepare,
)


def processor_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def check() -> str:
    sites, erasures, others = map(int, [*sys.argv[1:], "0"][:3])
    c, patients = Cluster(sites, 1), numbered("p", erasures)
    everyone = patients + numbered("other", others)
    load_bystanders(c, "site-1")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda at: load_patients(c, c.sites[at], everyone[at::sites]), range(sites)))
    c.settle()
    path = "/v1/erasure-lists"
    told = [prepare(c, "site-1", f"{path}?wait=complete", {"patient_ids": ids}) for ids in batches(patients)]
    need(all(each["state"] == "complete" for each in told), "set-up: a list is not complete")

    c.kill("hub-1")
    shutil.rmtree(c.dir / "hub-1" / "data")
    c.start("hub-1")
    c.until("the loss is found", lambda: b"tamsin recover" in c.call("site-2", "/v1/status").body)
    began, hub, troubles = now(), c.running["hub-1"].pid, set()
    for site in c.sites:
        spawn([binary(), "recover", c.dir / site])
    watch = Probe(lambda: troubles.add(c.call("site-2", "/v1/status").json().get("trouble")) is None)
    figures = []
    for what, works in [("predictions", predicts), ("requests", accepts_a_request)]:
        c.until(f"{what} return", lambda works=works: works(c, "site-2"), 800, 0.3)
        figures.append(f"{what} after {now() - began:.1f} s ({processor_s(hub):.0f} core-seconds of the hub)")
    watch.stop()
    for before in told:
        after = prepare(c, "site-1", f"{path}/{before['id']}")
        need(after["completed_at"] == before["completed_at"], f"{before} has become {after}")
    return f"{', '.join(figures)}; the status showed {len(troubles)} texts"


run(check)
