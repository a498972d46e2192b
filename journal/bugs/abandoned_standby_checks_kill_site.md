# Abandoned checks of a standby's file killed a site

**Who found it.** A test of the leads from the other independent tests.

**How it showed.** A client asked `/v1/standby/check` of a site with 2.9 million records, gave up after a fifth of a second, and tried again. With 1.2 GiB and two cores, the site aborted after about 40 tries.

**The cause.** The check read every record on a thread that kept no place in its lane.

**The fix.** The same as for [abandoned previews](abandoned_stay_previews_kill_site.md). The lane has two places, so at most two checks run.

**What it costs.** A retry gets 503 while two abandoned checks still run.

**The test.** `work::tests::abandoned_readers_keep_their_places_and_no_more_of_them_begin` in `crates/site`, and the lint that forbids the other way.
