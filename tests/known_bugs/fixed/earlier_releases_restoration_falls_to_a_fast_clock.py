"""Under release 9c4fe45, a link is withdrawn while the hub's clock is two hours ahead. All nodes but one site go back to a backup, and the link is restored while that site is down.
The site returns after the upgrade, and the ledger is recovered. An erasure of one id must then reach the other, at least by a draft (promise 37).

With `control`, this release takes both calls."""

from earlier import upgraded
from federation import Federation
from harness import need, run, scratch
from test_links_under_fast_clocks import RESTORE, WITHDRAW, lose_and_contradict, recover_and_erase
from test_lost_requests import erasure_of


def write_past(net: Federation) -> None:
    lose_and_contradict(net, scratch(), WITHDRAW, RESTORE)


def check() -> str:
    net = upgraded("9c4fe45-restoration", 4, write_past, "--lease", "2s")
    recover_and_erase(net)
    is_reached = erasure_of(net, "other") or erasure_of(net, "patient").get("drafts")
    need(is_reached, "BUG: the erasure leaves an id whose link was restored, and has no draft")
    return "ok"


run(check)
