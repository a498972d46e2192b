"""A hospital without records could not answer under a candidate that has no base and whose members stay at home. It must not say that it is ready,
even if it has had no lease since its start (promises 31 and 133)."""

import signal
import time

import records
from common import cli
from harness import Cluster, need, run


def check() -> str:
    c = Cluster(2)
    c.ask("site-1", "/v1/records", *records.parquet(records.People(["site-1"], 30_000).table("site-1")))
    c.settle()
    code, said = cli("model", "propose", c.dir / "site-1", "--learner", "trees", "--no-base")
    need(code == 0, f"set-up: {said}")

    def reasons() -> list[str]:
        return [each["reason"] for each in c.ask("site-1", "/v1/model")["waiting_for"]]

    c.until("only the empty site holds out", lambda: ["no records" in each for each in reasons()] == [True])
    for _ in range(3):
        c.kill("site-2")
        c.start("site-2")
        # Its lease runs out before its first report.
        c.signal(signal.SIGSTOP, "site-2")
        time.sleep(7)
        c.signal(signal.SIGCONT, "site-2")
        for _ in range(60):
            need(reasons(), "BUG: the site without records says that it is ready")
            time.sleep(0.05)
    return "ok"


run(check)
