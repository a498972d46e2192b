"""Anna's erasure overtakes her first load, and ends as `not_found`. The ledger then goes back to just after her enrolment, and the site that stored nothing gets an addendum.

It breaks promises 8 and 45. No receipt records that the site attested to having stored nothing, so the recovery takes it for a late holder.
It would be right to keep that claim in the receipt. With `control`, the ledger goes back to before the enrolment."""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import back_up, recover, restore
from stored_nothing import waiting_load


def check() -> str:
    c = Cluster(3)
    put(c, "site-1", rows("bob", [1, 2]))
    c.settle()
    backup = back_up(c, "hub-1")
    with waiting_load(c):
        if "control" not in sys.argv:
            backup = back_up(c, "hub-1")
        c.call("site-1", "/v1/erasures", {"patient_ids": ["anna"]})
    c.start("site-2", "site-3")
    (erasure,) = erase(c, "site-2", "anna")
    path = f"/v1/erasures/{erasure['id']}"
    need(c.ask("site-2", path)["outcome"] == "not_found", "set-up: the erasure did not overtake the load")
    c.settle()
    c.kill("hub-1")
    restore(c, "hub-1", backup)
    c.start("hub-1")
    recover(c)
    c.settle()
    erase(c, "site-2", "anna")
    need(not c.ask("site-2", path).get("addenda"), "BUG: a hospital that stored nothing has an addendum")
    return "ok"


run(check)
