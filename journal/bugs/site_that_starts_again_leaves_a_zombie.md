# A site that started itself again left its worker as a zombie

**Found by** an outside test of sites under faults, as a lead.

**How it showed.** After another process had run as the site, it replaced itself. Its Python worker ended, and stayed in the table of processes. A zombie has no memory, so no patient was in it.

**The cause.** The new program was still the worker's parent, and did not know of it.

**The fix.** A site that starts waits for each child that it already has. Our first fix collected only those that had ended, and missed the worker, which loses its memory a moment before it ends.

**The test** is `test_a_site_that_starts_again_leaves_no_zombie`.
