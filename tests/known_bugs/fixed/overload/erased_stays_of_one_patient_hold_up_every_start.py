"""One patient id has 5,000 stays, as an id for unidentified patients may, and 2,000 of them are erased.
That site's next start must take hardly longer than before.

With `control`, each stay has a patient of its own."""

from harness import Cluster, need, now, run
from heavy_use import IS_CONTROL, DefaultCluster, load_bystanders, load_stays, numbered, predicts, prepare


def seconds_to_restart(c: Cluster) -> float:
    c.settle()
    c.kill("site-1")
    began = now()
    c.start("site-1")
    c.until("site-1 predicts", lambda: predicts(c, "site-1"), 250)
    return now() - began


def check() -> str:
    c = DefaultCluster(2)
    load_bystanders(c, "site-2")
    stays = [(f"of-{stay}" if IS_CONTROL else "p0000000", stay) for stay in numbered("stay", 5000)]
    load_stays(c, "site-1", stays, hours=40)
    before = seconds_to_restart(c)
    erased = [{"patient_id": patient, "encounter_id": encounter} for patient, encounter in stays[:2000]]
    prepare(c, "site-1", "/v1/erasures/stays", {"stays": erased})
    c.until("all are complete", lambda: not c.ask("site-1", "/v1/network")["backlog"]["open"], 300, 1)
    after = seconds_to_restart(c)
    figures = f"a start took {before:.1f} s before the erasures, and {after:.1f} s after them"
    need(after < 5 + 5 * before, f"BUG: {figures}")
    return f"ok: {figures}"


run(check)
