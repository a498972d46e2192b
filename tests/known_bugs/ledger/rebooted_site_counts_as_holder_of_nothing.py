"""A site reboots while its first load of Anna waits for the keepers, the hub restarts too, and she is erased meanwhile. Her erasure says `erased`, though nobody ever stored her.

It breaks promises 8 and 45. The disk is that of a site which did store her, and was put back to a snapshot from just before; and only the leader's memory knew that the load was never let through.
With `control`, the load is refused before the site stops."""

import sys

from harness import need, run
from stored_nothing import outcome_after_restart


def check() -> str:
    outcome = outcome_after_restart(is_rebooted=True, is_refused_first="control" in sys.argv, restarts_hub=True)
    need(outcome == "not_found", f"BUG: the erasure of a patient whom nobody stored says {outcome}")
    return "ok"


run(check)
