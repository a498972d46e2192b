"""A hospital's own layout has too few septic hours for any member, and is rightly held back. The site loses `data/`, and its records are sent again.
It now trains only that layout, and with `--no-base` every prediction gets 503.

It breaks promise 31.
Cause: only `data/` says which layout served (`Lineages::new` in crates/unlearn/src/train/lineages.rs).
Right: a site chooses between its own layout and the federation's by one rule, which depends on its records alone.

With `control`, the layout is not changed."""

import sys

from common import STAY, put
from harness import Cluster, need, run
from lost_ledger_steps import restore
from workers import learner, status, worker

PLAIN = """
from sklearn.linear_model import LogisticRegression
from tamsin.sklearn import SklearnLearner

class Plain(SklearnLearner):
    def build(self, data, seed):
        return LogisticRegression(C=0.001)
"""


def check() -> str:
    c = Cluster(1, 1, "--worker", worker(learner("plain", PLAIN)), "--no-base")
    # With more patients, some of the septic ones would be held out by chance.
    table = "".join(f"p{number},e1,1,{70 + number % 30},{int(number < 12)}\n" for number in range(200))
    put(c, "site-1", table)
    c.settle()
    if "control" not in sys.argv:
        settings = c.dir / "site-1/site.toml"
        own_layout = "[training]\nlayout = { shards = 4, slices = 1 }"
        settings.write_text(settings.read_text().replace("[training]", own_layout))
        c.until("the layout is held back", lambda: "not ready" in str(status(c, "site-1")["trouble"]))
    c.settle()
    c.kill("site-1")
    restore(c, "site-1")
    c.start("site-1")
    put(c, "site-1", table)
    c.until(
        "it is trained", lambda: (found := status(c, "site-1"))["settled"] and found["rows_trained"] >= 200
    )
    reply = c.call("site-1", "/v1/predict", STAY)
    need(reply.status == 200, f"BUG: with all records back, a prediction gets {reply.body.decode()}")
    return "ok"


run(check)
