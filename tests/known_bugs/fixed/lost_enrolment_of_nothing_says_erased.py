"""An open erasure must still end as `not_found` if the ledger loses the enrolment of a load that stored nothing (promises 8 and 45).

The site is down from before the request until the ledger is lost, so the keepers know only that the erasure waited for it."""

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import back_up, recover, restore, status
from stored_nothing import waiting_load


def check() -> str:
    c = Cluster(3)
    put(c, "site-1", rows("bob", [1, 2]))
    c.settle()
    backup = back_up(c, "hub-1")
    with waiting_load(c):
        c.kill("site-1")
    c.start("site-2", "site-3")
    (erasure,) = erase(c, "site-2", "anna", wait="accepted")
    need(status(c, "site-2", erasure["id"])["waiting_for"] == ["site-1"], "set-up: site-1 is not awaited")
    c.kill("hub-1")
    restore(c, "hub-1", backup)
    c.start("hub-1", "site-1")
    recover(c)
    outcome = c.until("its end", lambda: status(c, "site-2", erasure["id"]).get("outcome"))
    need(outcome == "not_found", f"BUG: the erasure of a patient whom nobody stored says {outcome}")
    return "ok"


run(check)
