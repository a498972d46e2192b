"""A site reboots while its first load of Anna waits for the keepers, and she is erased meanwhile. Her erasure must say `not_found`, since the leader knows that it never let the load through.

With `control`, the load is refused before the site stops."""

import sys

from harness import need, run
from stored_nothing import outcome_after_restart


def check() -> str:
    outcome = outcome_after_restart(is_rebooted=True, is_refused_first="control" in sys.argv)
    need(outcome == "not_found", f"BUG: the erasure of a patient whom nobody stored says {outcome}")
    return "ok"


run(check)
