"""A hospital loses its disk together with the ledger, so its new roster lacks a patient who was erased before. It is removed, and later restored
from a backup that has that patient. The ledger is lost again, and the keepers give back the roster before the site is heard. The site then
never gets a session, names no trouble and purges nobody, so its patients' erasures stay `fenced` (promise 52). `tamsin recover` does not help.
The hub refuses the old patient with `Reply::Erased`, and `Core::begin` in crates/site-rules forgets that at each welcome until the site has vouched.
The site should keep such a refusal while the history stays the same. With `control`, the hospital keeps its disk in the first loss."""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import accepted, back_up, halted, reaches, remove_the_last, restore


def lose_ledger(c: Cluster, *with_sites: str) -> None:
    c.kill("hub-1", *with_sites)
    for node in ("hub-1", *with_sites):
        restore(c, node)
    c.start("hub-1", *with_sites)
    for site in set(c.sites) - set(with_sites):
        halted(c, site)
    for site in c.sites:
        c.call(site, "/v1/recovery", {})
    c.settle()


def check() -> str:
    c = Cluster(4, 1, "--lease", "2s")
    put(c, "site-4", rows("anna", [1, 2]) + rows("ben", [1, 2], hr=90))
    put(c, "site-1", rows("cleo", [1, 2]) + rows("dan", [1, 2], hr=90))
    c.kill("site-4")
    backup = back_up(c, "site-4")
    c.start("site-4")
    erase(c, "site-1", "anna")
    lose_ledger(c, *([] if "control" in sys.argv else ["site-4"]))
    put(c, "site-4", rows("ben", [1, 2], hr=90))
    c.call("site-4", "/v1/records/write-off", {"all": True})
    remove_the_last(c)
    erase(c, "site-1", "cleo")  # Once this is complete, the keepers have saved all that came before.
    c.kill("site-4")
    restore(c, "site-4", backup)
    lose_ledger(c)
    c.start("site-4")
    need(erasure := accepted(c, "site-1", "ben"), "set-up: the request was refused")
    is_complete = reaches(c, "site-1", erasure, "complete", seconds=15)
    need(is_complete, "BUG: the removed hospital runs, and the erasure of its patient stays open")
    return "ok"


run(check)
