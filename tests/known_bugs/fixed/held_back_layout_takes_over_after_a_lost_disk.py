"""A hospital's own layout has too few septic hours for any member, and is rightly held back. The site loses `data/`, and its records are sent again in two parts, with a restart between them.

It must then serve the old layout as before, and hold the new one back again (promise 31)."""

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


def until_trained(c: Cluster, rows: int) -> None:
    c.until("it is trained", lambda: (it := status(c, "site-1"))["settled"] and it["records"] == rows)


def check() -> str:
    c = Cluster(1, 1, "--worker", worker(learner("plain", PLAIN)), "--no-base")
    # With more patients, some of the septic ones would be held out by chance.
    table = "".join(f"p{number},e1,1,{70 + number % 30},{int(number < 12)}\n" for number in range(200))
    put(c, "site-1", table)
    c.settle()
    settings = c.dir / "site-1/site.toml"
    own_layout = "[training]\nlayout = { shards = 4, slices = 1 }"
    settings.write_text(settings.read_text().replace("[training]", own_layout))

    def is_held_back() -> bool:
        return "not ready" in str(status(c, "site-1")["trouble"])

    c.until("the layout is held back", is_held_back)
    c.settle()
    c.kill("site-1")
    restore(c, "site-1")
    c.start("site-1")
    # Neither layout gets a member from these, so they cannot tell which is better.
    put(c, "site-1", table[table.index("p100,") :])
    until_trained(c, 100)
    c.kill("site-1")
    c.start("site-1")
    until_trained(c, 100)
    put(c, "site-1", table)
    until_trained(c, 200)
    reply = c.call("site-1", "/v1/predict", STAY)
    need(reply.status == 200, f"BUG: with all records back, a prediction gets {reply.body.decode()}")
    c.until("the layout is held back again", is_held_back)
    need(c.call("site-1", "/v1/predict", STAY).status == 200, "BUG: the layout has taken over after all")
    return "ok"


run(check)
