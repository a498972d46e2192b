# A checkpoint that rotted failed every audit until a restart

**Found by** an outside test of the operator's tools, as a lead.

**How it showed.** With one bit changed in a checkpoint's file, `tamsin audit` signed a report that the honest site had failed.

**The cause.** A site checked its checkpoints only when it started. An auditor cannot tell rot from something hidden.

**The fix.** The site reads its checkpoints and their labels before each reading of an audit, and makes the damaged ones again. It is not at rest meanwhile, so the auditor waits. A member serves until it is replaced.
Deleting the file would have been simpler, but the next start would then lack every later checkpoint of that shard too.

**The test** is `checkpoints_that_rot_while_the_site_runs_fail_no_audit`. An older test hid bytes in a checkpoint that was in use, which the site now mends. It now hides the same bytes in a file that the site does not know, as a dishonest site would.

**The cost.** Each reading of an audit reads the checkpoints a third time. A slow learner's audit can end with "try again" while the shard is retrained.
