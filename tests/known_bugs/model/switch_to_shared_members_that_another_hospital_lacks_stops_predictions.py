"""A hospital has set `min_serving_share = 0.9`. A candidate has shared members over the base, and another hospital has too few
septic hours for any. Both sites are ready, and `tamsin model switch` exits with 0. The first then refuses every prediction.

It breaks promises 31 and 133.
Cause: `Lineage::refusal_under` in crates/unlearn/src/train/lineage.rs judges only a site's own members by its own setting,
while `Extent::without` in crates/site/src/extent.rs counts those of every hospital.
Right: a site is not ready while the members of all the hospitals together are fewer than it demands.

With `control`, the other hospital has enough septic hours."""

import sys

from common import STAY, cli, put
from harness import Cluster, need, run
from lost_ledger_steps import within
from workers import learner, worker

PLAIN = """
from sklearn.linear_model import LogisticRegression
from tamsin.sklearn import SklearnLearner

class Plain(SklearnLearner):
    shared = True

    def build(self, data, seed):
        return LogisticRegression(C=0.001)
"""


def table(site: str, septic: int) -> str:
    return "".join(f"{site}-{n},e1,1,{70 + n % 30},{int(n < septic)}\n" for n in range(600))


def check() -> str:
    command = worker(learner("plain", PLAIN))
    c = Cluster(2, 1)
    c.kill("site-1")
    settings = c.dir / "site-1/site.toml"
    settings.write_text("min_serving_share = 0.9\n" + settings.read_text())
    c.start("site-1")
    put(c, "site-1", table("site-1", 40))
    put(c, "site-2", table("site-2", 40 if "control" in sys.argv else 2))
    c.settle()
    need(c.call("site-1", "/v1/predict", STAY).status == 200, "set-up: it does not answer")
    code, said = cli("learner", "install", command, *(c.dir / site for site in c.sites))
    need(code == 0, f"set-up: {said}")
    code, said = cli("model", "propose", c.dir / "site-1", "--worker", command, "--shards", 1)
    need(code == 0, f"set-up: {said}")
    within(120, lambda: not c.ask("site-1", "/v1/model")["waiting_for"])
    code, said = cli("model", "switch", c.dir / "site-1")
    if code == 3:
        return f"ok: {said}"
    need(code == 0, f"set-up: {said}")
    c.until("the members serve", lambda: c.ask("site-2", "/v1/predict", STAY)["shards_total"] <= 2)
    c.until("they are settled", lambda: all(status["settled"] for status in c.statuses()))

    def answers_from_the_members() -> bool:
        reply = c.call("site-1", "/v1/predict", STAY)
        return reply.status == 200 and reply.json()["shards_total"] <= 2

    answers = within(10, answers_from_the_members)
    need(answers, f"BUG: after the switch, {c.call('site-1', '/v1/predict', STAY).body.decode()}")
    return "ok"


run(check)
