# A batch whose caller had gone held up certificates

A client sent 4 kB with a stay of 400,000 hours to a slow sequence model, and hung up. The batch ran for minutes on a version that had seen an erased patient. Meanwhile the site
issued no certificate, and each erasure waited out a lease.

**Cause.** A batch could give way only between stays, and a stay had no bound. It also went on when its caller had left, or when its lease had ended and its answer could no longer be given.

**Fix.** [A stay is bounded](one_long_stay_kills_site.md). Between stays, a batch now stops if its caller has hung up or its lease has ended. So does the scoring of a candidate whose caller has hung up.

**Test.** `serving::tests::a_batch_stops_once_its_lease_has_ended` in `crates/site`, and the test of the bound. No test shows by itself that a batch stops for a caller who has left.

**Cost.** A batch gets 503 if the site's lease lapses while it runs, even if a new lease would have come before its end. One stay of 20,000 hours still cannot be interrupted.
