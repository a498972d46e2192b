# The advice was wrong in a halt, and at a removed site

**Found by.** Two outside tests, one of the core and one of the operator's tools.

**How it showed.** Every node was up. In a halt, `tamsin status` said that the site could not reach the hub, and `tamsin recover --nothing-restored` said to start the running site. A removed site's metrics said that no hub voted, which fires a critical alert.

**The cause.** Three places took a refusal for silence.

**The fix.** A node that refuses has been reached. A hub's greeting ends an outage, `recover` passes a site's refusal on in the site's own words, and a removed site that reaches a leader leaves the count of votes out of its metrics. We first had it give the last count that it had heard, but that is 0 after a restart. `recover` also no longer asks whether the site runs d5d8d780.

**The tests.** `test_in_a_halt_no_running_node_is_called_unreachable` and `test_a_removed_site_raises_no_alert_about_the_quorum` in `tests/test_saying_what_is_wrong.py`.

**What is left.** While a halt waits for a newcomer that has never run, neither command names that hospital.
