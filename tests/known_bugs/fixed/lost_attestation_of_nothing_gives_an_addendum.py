"""A site that stored nothing must get no addendum when the ledger loses its word (promises 8, 45 and 62).

Anna's erasure overtakes her first load, and ends as `not_found`. The ledger then goes back to just after her enrolment, or to before it.
Meanwhile the site runs on, or is restarted and rebooted, or loses its disk."""

import json

from common import erase, put, reboot, rows
from harness import Cluster, need, run
from lost_ledger_steps import back_up, recover, restore, status
from stored_nothing import waiting_load


def check_case(*, keeps_enrolment: bool, fate: str) -> None:
    c = Cluster(3)
    put(c, "site-1", rows("bob", [1, 2]))
    c.settle()
    backup = back_up(c, "hub-1")
    with waiting_load(c):
        if keeps_enrolment:
            backup = back_up(c, "hub-1")
        c.call("site-1", "/v1/erasures", {"patient_ids": ["anna"]})
    c.start("site-2", "site-3")
    (erasure,) = erase(c, "site-2", "anna")
    need(status(c, "site-2", erasure["id"])["outcome"] == "not_found", "set-up: the load was not overtaken")
    c.settle()
    if fate == "rebooted":
        c.kill("site-1")
        reboot(c, "site-1")
        c.start("site-1")
        c.settle()
    c.kill("hub-1")
    restore(c, "hub-1", backup)
    if fate == "emptied":
        c.kill("site-1")
        restore(c, "site-1")
        c.start("site-1")
    c.start("hub-1")
    recover(c)
    path = f"/v1/erasures/{erasure['id']}/certificate"
    c.until("the erasure is proved again", lambda: c.call("site-2", path).status == 200)
    case = f"the site is {fate}, and the ledger {'kept' if keeps_enrolment else 'lost'} the enrolment"
    need(not status(c, "site-2", erasure["id"]).get("addenda"), f"BUG: there is an addendum if {case}")
    text = c.call("site-2", path).body.decode()
    need(c.verifies(text), f"BUG: the certificate does not verify if {case}")
    parts = json.loads(text).values()
    summary = next(part["summary"] for part in parts if isinstance(part, dict) and "summary" in part)
    need((summary["outcome"], summary["holders"]) == ("not_found", []), f"BUG: if {case}, it says {summary}")
    c.kill(*c.running)


def check() -> str:
    check_case(keeps_enrolment=True, fate="running")
    check_case(keeps_enrolment=True, fate="emptied")
    check_case(keeps_enrolment=False, fate="rebooted")
    return "ok"


run(check)
