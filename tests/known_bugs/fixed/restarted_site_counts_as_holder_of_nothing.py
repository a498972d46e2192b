"""A site that restarts while its first load of Anna waits for the keepers must not count as her holder (promises 8 and 45).

She is erased while the site is down. Nobody ever stored her, so her erasure must say `not_found`."""

from harness import need, run
from stored_nothing import outcome_after_restart


def check() -> str:
    outcome = outcome_after_restart(is_rebooted=False, is_refused_first=False)
    need(outcome == "not_found", f"BUG: the erasure of a patient whom nobody stored says {outcome}")
    return "ok"


run(check)
