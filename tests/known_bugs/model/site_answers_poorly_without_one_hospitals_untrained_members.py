"""Two hospitals serve shared members with `--no-base`, and the first has nearly all the records. While it trains them for the first time, the second answers
from its own members alone, many points of AUROC below the trained model. The risks have only `partial_model`. So it is after the first has lost its
checkpoints, and while members that a load has replaced are on their way after an erasure.

It breaks promise 30.
Cause: `Trained::among` (crates/site/src/extent.rs) excuses one other hospital for all that erasures have not caused, so that it cannot stop everybody.
Right: the site refuses exactly when the members that it lacks are worth over a point.

With `control`, the second site has `min_serving_share = 0.9`."""

import sys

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
    if "control" in sys.argv:
        c.kill("site-2")
        settings = c.dir / "site-2/site.toml"
        settings.write_text("min_serving_share = 0.9\n" + settings.read_text())
        c.start("site-2")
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
