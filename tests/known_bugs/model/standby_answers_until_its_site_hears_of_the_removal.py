"""A hospital with a standby is removed while its site is down. The site starts where it reaches no hub, and answers predictions from the standby.

It breaks promise 54.
The cause is that the site cannot tell this from an outage, in which promise 80 has it answer.
It would be right to refuse.

With `control`, the site has heard of the removal before."""

import sys

from common import cli
from harness import Cluster, need, run
from lost_ledger_steps import within
from standbys import install_standby, predicts


def check() -> str:
    c = Cluster(2, 1, "--lease", "2s")
    install_standby(c, "site-2")
    if "control" not in sys.argv:
        c.kill("site-2")
    code, said = cli("remove", c.dir / "site-1", "site-2", "--yes")
    need(code == 0, f"set-up: {said}")
    c.until("site-2 has stopped answering", lambda: not predicts(c, "site-2"))
    c.kill("hub-1")
    if "site-2" not in c.running:
        c.start("site-2")
    need(not within(120, lambda: predicts(c, "site-2")), "BUG: a removed hospital serves a client")
    return "ok"


run(check)
