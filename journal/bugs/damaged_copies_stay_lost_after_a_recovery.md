# Damaged copies were not fetched again after a recovery

**How it showed.** After a recovery, a site is sent the history from its start, and leaves out the copies that it has. If one of those was damaged later, the site still
said that it had everything, and never fetched it again.

**Cause.** A page that began a history counted as a new start, whatever had become of the frames before it.

**Fix.** That page's frame says how many copies were intact before it. If fewer are when the site starts, it asks for the history again, and adds what it lacks.

**Test.** `copy_log::tests::damage_to_copies_that_a_later_history_left_out_is_asked_for_again` in `crates/site`, which failed before the fix.

**Cost.** A byte or so in each frame of `copies`, a file that no earlier release has. Damage is still noticed only at a start.
