"""One of two hospitals takes a request and calls it fenced, while the holder is down. The ledger is lost, and the holder ends the recovery by removing that hospital. It then serves with the patient.

It breaks promise 1, and promise 37 if a link is lost in this way.
The cause is that either of two hospitals may acknowledge alone, so no running node has a copy (crates/hub-rules/src/recovery/left_out.rs).
It would be right for the request to take effect.

With `control`, the holder is up when the request is made."""

from harness import Cluster, need, run
from lost_ledger_steps import holds
from removed_asker import recover_without_the_asker


def check() -> str:
    c = Cluster(2, 1, "--lease", "2s")
    recover_without_the_asker(c, holder="site-1")
    need(not holds(c, "site-1", "anna"), "BUG: site-1 serves, and still trains on the fenced patient")
    return "ok"


run(check)
