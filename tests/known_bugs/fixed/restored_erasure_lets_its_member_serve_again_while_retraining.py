"""Members serve while retraining. Every node is restored from before a complete erasure, and the holder's trail brings it back.
By promises 9 and 16, the member that saw the patient must not serve again.

With `control`, the hospitals have kept the strict rule."""

import sys

import records
from common import STAY, erase, reboot
from harness import Cluster, need, run, scratch
from lost_ledger_steps import back_up, holds, reaches, restore_by_the_runbook, trail, within
from workers import quick, worker


def check() -> str:
    stall = scratch() / "stall"
    learner = quick(
        shared=True, extra=f"while len(errors) > 64 and os.path.exists('{stall}'): time.sleep(0.1)"
    )
    rule = () if "control" in sys.argv else ("--serve-while-retraining", "48h")
    c = Cluster(2, 1, "--shards", 1, "--slices", 1, "--lease", "5s", "--worker", worker(learner), *rule)
    people = records.People(c.sites, 5_000)
    c.load(people.table)
    patient = people.table("site-2")["patient_id"][0].as_py()
    c.settle()
    c.kill(*c.nodes)
    backups = {node: back_up(c, node) for node in c.nodes}
    c.start(*c.nodes)
    c.settle()
    (receipt,) = erase(c, "site-2", patient)
    need(reaches(c, "site-2", receipt["id"], "complete", seconds=60), "set-up: the erasure is not complete")
    c.until(
        "the trail has the erasure", lambda: any(e["action"] == "patients_erased" for e in trail(c, "site-2"))
    )

    c.kill(*c.nodes)
    reboot(c, *c.nodes)
    for node, backup in backups.items():
        restore_by_the_runbook(c, node, backup)
    stall.touch()
    c.start(*c.nodes)
    c.until("the erasure is back", lambda: c.call("site-1", f"/v1/erasures/{receipt['id']}").status == 200)

    # No run can end, so the only member that site-2 can have is that of its backup.
    def has_both_members() -> bool:
        reply = c.call("site-1", "/v1/predict", STAY)
        return reply.status == 200 and reply.json()["shards_serving"] == 2

    is_served, is_placed = within(12, has_both_members), holds(c, "site-2", patient)
    need(not is_served, f"BUG: the member that saw her answers at another hospital (placed: {is_placed})")
    need(not is_placed, "BUG: the holder places her")
    return "ok"


run(check)
