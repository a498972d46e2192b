# A running site on a flapping line refuses most predictions

**Found by.** An outside test of hubs and sites under faults.

**How it showed.** With leases of 27 s, one site's line dropped everything for 2.5 s in every 4.5 s. After about 30 s the site refused 60% of its predictions, in both of two runs. One outage of 20 s refused none. The bug came with the brief leases for lagging sites, after release 0718e156.

**The cause.** `crates/hub-rules/src/laggards.rs` gives leases of one second to a site that keeps falling silent, since a frozen process could not predict anyway. The leader cannot tell a frozen process from a poor line.

**The fix.** The site can. If it gets a brief lease and its rules have not been paused for a second in the last ten, it says so, and the leader forgets its silences (`crates/site-rules/src/steadiness.rs`). Its last whole lease is still running then.
We did not judge by the times in its requests for leases, because those are lost once the connection breaks. A site that is heard, but signs only when it connects again, is counted apart and keeps its brief leases.

**The first fix was partial.** A second outside test used outages of 7 to 12 s, after which the site dials again, beside two erasures a second. It still refused two thirds of its predictions, because the leader counted each whole outage as time in which the site had failed to sign. Only the time for which it is heard counts now.

**The test.** [Its script](../../tests/known_bugs/fixed/running_site_on_a_flapping_line_refuses_most_predictions.py), and `a_site_whose_line_keeps_dropping_gets_whole_leases_once_it_says_that_it_was_running` in `crates/hub-rules/tests/leader/laggards.rs`.

**The cost.** Every hospital's erasures wait for the end of each outage of that line, where they waited a second at most. That follows from the promise, since a site that predicts through an outage must be waited for. The wire has one more message.
