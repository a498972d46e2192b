"""Judges promises 22, 30 and 130 by the risks that clients get, and takes no figure of a site on trust.

Four unequal hospitals serve the learner that the first argument names. Two have a sign that the base misses, and at a third sepsis is rare.
Each is asked about new patients of its own kind during steady erasures, a pause and the loss of a disk. An answer may lose neither a point of
AUROC nor a fifth of its alerts, beside the settled models before and after. No erasure may cause a refusal, and no settled model may lie that far below its base.
"""
import signal
import sys
import threading
import time
from collections.abc import Callable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import records
from common import cli, erase
from harness import Cluster, need, run, scratch
from lost_ledger_steps import restore
from sklearn.metrics import roc_auc_score

ALERT_FROM, POINTS_ALLOWED, ALERTS_KEPT = 0.03, 1, 0.8
Figures = tuple[float, float]  # the AUROC in points, and the share of the septic hours that alert


def synth(name: str, *flags: object, held_out: int = 1500) -> list[pa.Table]:
    """A hospital's records, and new patients like them."""
    folder = scratch() / name
    need(cli("synth", folder, "--sites", 1, "--held-out", held_out, *flags)[0] == 0, "set-up: no records were made")
    own, new = (pq.read_table(folder / f"{part}.parquet") for part in ("site-1", "held-out"))
    ids = pc.binary_join_element_wise(name, own["patient_id"].cast(pa.string()), "-")
    return [own.set_column(own.schema.get_field_index("patient_id"), "patient_id", ids), thinned(new, False, 4)]


def thinned(table: pa.Table, is_septic: bool, one_in: int) -> pa.Table:
    """The table with only one in so many of its septic patients, or of its others."""
    worst = table.group_by("patient_id").aggregate([("SepsisLabel", "max")]).sort_by("patient_id")
    some = worst.filter(pc.equal(worst["SepsisLabel_max"], int(is_septic)))["patient_id"].to_pylist()
    return table.filter(pc.invert(records.among(table, [id for place, id in enumerate(some) if place % one_in])))


def figures(risks: list[float], new: pa.Table) -> Figures:
    septic = new["SepsisLabel"].to_numpy() == 1
    return 100 * roc_auc_score(septic, risks), float((np.array(risks)[septic] > ALERT_FROM).mean())


def is_worse(seen: Figures, than: Figures) -> bool:
    return seen[0] < than[0] - POINTS_ALLOWED or seen[1] < ALERTS_KEPT * than[1]


def check() -> str:
    c = Cluster(4, 1, "--lease", "27s", "--learner", sys.argv[1])
    kinds = [("260k", "--sign", "pair"), ("160k", "--sign", "pair"), ("240k",), ("60k",)]
    own, new = {}, {}
    for seed, (site, (size, *sign)) in enumerate(zip(c.sites, kinds, strict=True)):
        own[site], new[site] = synth(site, "--records", size, "--seed", 1 + seed, *sign)
    own["site-3"] = thinned(own["site-3"], True, 6)
    patients = {site: pc.unique(own[site]["patient_id"]).to_pylist() for site in c.sites}
    c.load(own.get)

    def ask(site: str) -> Figures | None:
        reply = c.call(site, "/v1/predict/batch", *records.parquet(new[site]))
        need(reply.status in (200, 503), f"set-up: a prediction got {reply.status}")
        return figures(reply.json()["risks"], new[site]) if reply.status == 200 else None

    def settled() -> dict[str, Figures]:
        c.settle(600)
        found = {site: c.until(f"{site} answers", lambda site=site: ask(site)) for site in c.sites}
        for site, served in found.items():
            base = figures(c.ask(site, "/v1/model/weights", *records.parquet(new[site]))["weight_ends"]["base"], new[site])
            need(not is_worse(served, base), f"BUG: {site} has settled at {served}, and its base has {base}")
        return found

    def judge(what: str, sites: list[str], scene: Callable[[], object], may_refuse: bool) -> None:
        before, answers = settled(), []
        (thread := threading.Thread(target=lambda: (scene(), c.settle(600)))).start()
        while thread.is_alive():
            answers += [(site, ask(site)) for site in sites]
        after = settled()
        for site, seen in answers:
            need(seen or may_refuse, f"BUG: {site} refused a prediction during {what}")
            is_poor = seen and is_worse(seen, before[site]) and is_worse(seen, after[site])
            need(not is_poor, f"BUG: during {what}, {site} answered with {seen}, between {before[site]} and {after[site]}")
        print(f"{what}: {len(answers)} replies, {sum(not seen for _, seen in answers)} refused, then {after}", flush=True)

    def erase_steadily() -> None:
        for site in 20 * c.sites:
            erase(c, site, patients[site].pop(), wait=None)
            time.sleep(0.1)

    def pause() -> None:
        c.signal(signal.SIGSTOP, "site-1")
        erase(c, "site-2", patients["site-1"].pop(), wait=None)
        time.sleep(8)
        c.signal(signal.SIGCONT, "site-1")

    def send_again() -> None:
        c.until("the loss is seen", lambda: c.ask("site-1", "/v1/status")["records_missing"])
        time.sleep(3)
        for first in range(0, len(own["site-1"]), 50_000):
            c.ask("site-1", "/v1/records", *records.parquet(own["site-1"].slice(first, 50_000)))

    judge("steady erasures", c.sites, erase_steadily, may_refuse=False)
    # Another hospital does not wait for one that is unreachable, so only the one that was struck is judged.
    judge("a pause", ["site-1"], pause, may_refuse=True)
    whole = settled()["site-1"]
    c.kill("site-1"), restore(c, "site-1"), c.start("site-1")
    (sender := threading.Thread(target=lambda: (send_again(), c.settle(600)))).start()
    while sender.is_alive():
        seen = ask("site-1")
        need(not (seen and is_worse(seen, whole)), f"BUG: after the loss of its disk, site-1 answered with {seen} for {whole}")
    need(not is_worse(settled()["site-1"], whole), "BUG: the records are back, and the model is not")
    return "ok"


if __name__ == "__main__":
    run(check)
