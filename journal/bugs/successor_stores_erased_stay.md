# A successor without the former secret stored an erased stay

**Found by** an independent test of the journal's and the documents' own admissions.

**How it showed.** A hospital erased a stay, was removed, and came back as its own successor. Nobody copied the old `secret.key`. The first load stored the stay, while its erasure said `complete`.

**The cause.** A stay's id is keyed with its hospital's secret, and nothing insisted on that secret.

**The fix.** Before each load, a successor asks the hub which predecessors have erased stays, and gets one seal of each. Unless one of its former secrets has made that seal, it answers 503 and says which key to copy (`site/src/predecessors.rs`). If the key is lost, an operator answers for those stays with `lost_former_secrets`.

**What else was weighed.** To refuse to start would also stop predictions and erasures, and a site does not know of the stays before its first welcome. To count the files would take any wrong key for the right one.

**The cost, and what is left.** Each such load costs one more question. If the ledger has no seal of a predecessor left, or the leading hub is of the previous release, the secrets are only counted.

**The test.** `test_a_successor_takes_records_only_once_it_can_keep_the_stay_out`.
