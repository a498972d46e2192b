# A feed's long request that repeated a pair stopped all predictions

**Found by.** An independent test of long requests of links.

**How it showed.** A request had one pair in each of 12,500 rows. The leading hub stalled for 20 s or more, and the leases ran out.

**The cause.** The rehearsal of the request added a remark for each repeat, and copied the whole pair each time.

**The fix.** The rehearsal says each pair once.

**The test.** [Its script](../../tests/known_bugs/fixed/feeds_long_request_that_repeats_a_pair_stops_all_predictions.py), which failed before the fix.
