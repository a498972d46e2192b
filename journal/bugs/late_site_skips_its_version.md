# A site whose link was a little behind skipped the version that its lease covered

**How it showed.** We repeated [the storm on a narrow link](versions_crowd_out_leases.md) while fixing [another bug](queued_holder_stays_in_service.md). In 3 runs of 16, with no fault, one site of ten refused predictions for up to two seconds.
Each time it had skipped a version that the others served.

**Cause.** The leader publishes the next version once most links have carried the last. On the other links, the head with the next low watermark then follows right behind a version.
A site opened a version only after a whole batch of messages, and never installs one below a watermark that it has heard of. So it threw away the only version that its newest lease covered, and its older lease ran out before the next one arrived.

**Fix.** If a site's last lease covers nothing that it has installed, it opens the version that has arrived before it takes a head that raises the watermark, or the keys of the next version (`protocol/src/site/session.rs`).
That is what it always did when the two messages came in different batches, so leases and fences are unchanged.

**What failed.** At first only the head was covered. Then 3 runs of 34 still refused 1, 3 and 20 predictions, on a machine with far more work than cores.
The keys of a hospital that returns to the model also made a site throw away an unopened version. That is a likely cause, which we found by reading. With both covered, none of 12 runs refused a prediction.

**Test.** `grants::a_version_that_the_lease_covers_is_installed_though_the_next_watermark_comes_with_it` and its twin for keys, in `crates/protocol/tests/leader`, fail without the fix.

**Cost.** A site that is behind may open one more version for each lease that it is granted. We did not measure that.
