# A request that the trail remembered was dropped

**Found by.** An independent test of the privacy office's work.

**How it showed.** Every node was restored from the night before, by the runbook, which keeps the audit trail. Two complete erasures then got 404, their records were back in the model, and nothing said so, although the trail had both requests.

**The cause.** Only registries' lists were compared with the ledger. Any other request without a status was taken for one that had been refused.

**The fix.** After each start and each recovery, the site looks up what its trail has beyond the ledger's mark (`api/src/routes/lost_requests.rs`). It asks again for the identifiers that the trail shows as erased, follows no link from them, and notes `erasures_restored`. The other requests that the ledger lacks get `requests_lost` with their case, and are the site's `trouble` until somebody asks for them again.

**What else was weighed.** Asking again for every request would erase patients whose requests were refused, and an erasure cannot be undone. An event for each acceptance would prove every request, but would cost each a second sync of the trail.

**The cost.** A restored erasure has new times. A single stay and a patient of another hospital have no line that proves their erasure here, so they need a person; the other hospital restores its own patients. A request that a crash cut off is named too, if the site was then restored. A line that proves an erasure is written within ten seconds of it, so an erasure from the last moments needs a person too.

**The test.** The script counted every event with the case's reference as a request, so we ran a copy that counts only `erasure_requested`. The ordinary test is `test_requests_that_only_the_trail_remembers_are_made_again_or_named`.
