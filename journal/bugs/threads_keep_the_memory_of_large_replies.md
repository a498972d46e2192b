# A site's threads kept the memory of every large reply

**Found by.** Two runs of `.ci/run`, in which a site with 250 MiB to spare stopped serving large certificates. 76 repeats had not shown it again.

**How it showed.** We watched the site's memory, and no longer only the test's verdict. Over 40 replies of 29 MB it grew in steps of that size, from 156 MiB to as much as 397 under a cap of 406. With 140 MiB to spare the site aborted in one run of two.

**The cause.** Once glibc has freed a large block, it serves later ones of up to 32 MiB from the thread's own heap, and keeps them there. So each thread that had once made a reply held its size for good. The site counted that memory as free, although no other thread could use it.
The logs of the two failures are lost, so we cannot prove that this was their cause.

**The fix.** A site fixes that threshold at 4 MiB. The same 40 replies then ended at 252 to 261 MiB, of which about 185 were resident, against 303 to 342 before. With 90 MiB to spare it now refuses with 503, where it aborted.

**The test.** `a_thread_keeps_nothing_of_a_large_reply` in `crates/api/src/memory.rs`. A failed Python test now also prints the last reply that it got, and the end of each node's log.

**What it costs.** The system must clear the pages of each block over 4 MiB again.
