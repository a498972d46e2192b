"""A site restarts while its first load of Anna waits for the keepers, and she is erased meanwhile. Her erasure says `erased`, though nobody ever stored her.

It breaks promises 8 and 45. Only the process that enrolled a patient may attest that it stored nothing.
With its witness in memory, the site could know that its disk has not gone back, and say so too. With `control`, the load is refused before the site stops."""

import sys

from harness import need, run
from stored_nothing import outcome_after_restart


def check() -> str:
    outcome = outcome_after_restart(is_rebooted=False, is_refused_first="control" in sys.argv)
    need(outcome == "not_found", f"BUG: the erasure of a patient whom nobody stored says {outcome}")
    return "ok"


run(check)
