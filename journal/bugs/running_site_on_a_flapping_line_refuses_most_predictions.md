# A running site on a flapping line refuses most predictions

**Found by.** An outside test of hubs and sites under faults.

**How it showed.** With leases of 27 s, one site's line dropped everything for 2.5 s in every 4.5 s. After about 30 s the site refused 60% of its predictions, in both of two runs. One outage of 20 s refused none. The bug came with the brief leases for lagging sites, after release 0718e156.

**The cause,** as read from the code. `crates/hub-rules/src/laggards.rs` gives leases of one second to a site that keeps falling silent, since a frozen process could not predict anyway. It cannot tell a frozen process from a poor line, and does so even when no erasure waits.

**It is open.** No fix has been tried. The site could say whether it was paused itself, or a brief lease could outlast the silences that were seen.

**The test.** [Its script](../../tests/known_bugs/overload/running_site_on_a_flapping_line_refuses_most_predictions.py) is an expected failure, which runs only [on demand](../../tests/known_bugs/README.md).
