"""Two hospitals serve shared members with `--no-base`, and the first has nearly all the records. While it trains them for the first time,
the second must refuse predictions, or else answer within a point of the trained model (promise 30)."""

import records
from harness import Cluster, need, run, scratch
from sklearn.metrics import roc_auc_score
from workers import quick, worker


def check() -> str:
    stall = scratch() / "stall"
    code = quick(
        shared=True, extra=f"while len(errors) > 2000 and os.path.exists('{stall}'): time.sleep(0.1)"
    )
    c = Cluster(2, 1, "--worker", worker(code), "--shards", 1, "--slices", 1, "--no-base")
    people = records.People(c.sites, 100_000)
    held_out = records.People(list("abcde"), 400_000).table("e")

    def auroc() -> float | None:
        reply = c.call("site-2", "/v1/predict/batch", *records.parquet(held_out))
        if reply.status != 200:
            return None
        return 100 * roc_auc_score(held_out["SepsisLabel"].to_numpy(), reply.json()["risks"])

    stall.touch()
    c.load(lambda site: people.table(site).slice(0, 1500 if site == "site-2" else None))
    c.until("site-2 has trained", lambda: c.ask("site-2", "/v1/status")["settled"])
    during = auroc()
    stall.unlink()
    c.settle()
    need(after := auroc(), "set-up: no answer after the training")
    if during is not None:
        need(
            during > after - 1,
            f"BUG: site-2 answers with an AUROC of {during:.1f}; trained, it is {after:.1f}",
        )
    return "ok"


run(check)
