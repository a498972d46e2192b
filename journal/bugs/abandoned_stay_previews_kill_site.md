# Abandoned previews of stays killed a site

**Who found it.** An independent test of access and stress.

**How it showed.** A patient had 2,000 stays. A client asked for a preview of 1,000 of them, gave up after two seconds and tried again. With 1.2 GiB, the site aborted after about 40 tries.

**The cause.** The preview read the patient's whole chart once for each row, which took a minute. It ran on a thread that kept no place in its lane, so each retry added a thread with 30 MB that nothing counted. The API's own thread pools kept the place, but the site's crate could not reach that mechanism.

**The fix.** Each patient is read once. The mechanism has moved to `crates/site/src/work.rs`, and clippy refuses tokio's own `spawn_blocking` in the site and the API, so that new code cannot start uncounted work. At most four requests read records for stays at a time, and one whose caller leaves while it waits never begins.

**What else was weighed.** Keeping the place alone is not enough, since this lane has 256 places. Stopping the work when its caller leaves would need a check in every loop, and gains little once a preview reads each chart once.

**What it costs.** A fifth preview, or a load that must be checked against erased stays, waits for one of the four.

**The test.** `work::tests::abandoned_readers_keep_their_places_and_no_more_of_them_begin` in `crates/site`.
