# A restart dropped the old layout early

**Found by.** A follow-up of leads from independent tests and a review of the design.

**How it showed.** A site was going from one shard to eight when an erasure and a restart came. It came back on the unfinished layout, and refused predictions until all eight shards were trained.

**Cause.** A starting site took the layout whose checkpoints had learned from the most records. The purge had just deleted those of the old one.

**Fix.** The site already saves the labels of the checkpoints that it has contributed, and a purge leaves those. The layout that they name now leads after a start.

**What else was weighed.** A new file that names the leading layout would have been one more to keep consistent, and to teach to the audit.

**Cost.** The old layout's shard is retrained once more, as it is without a restart. The labels are not synced, so after a power cut that loses them the old guess applies.

**Test.** `the_old_layout_leads_after_a_restart_although_a_purge_has_left_nothing_of_it`.
