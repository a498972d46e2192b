# Exports that nobody read killed a site

**Who found it.** An independent test of access and stress.

**How it showed.** A token with the role `audit` began downloads of the trail and left them open. None was refused, each kept several megabytes, and the site aborted.

**The cause.** A reply kept its place only if its length was known. The two exports are streams.

**The fix.** Every reply keeps its place until it has been read, unless it is known to be small. A reader who stalls is cut off when somebody needs the place. The body ends properly only on an explicit last message, since a stream has no length by which a client could tell a part from the whole.

**What else was weighed.** A time limit on downloads would cut off an honest reader of a long trail over a slow link.

**What it costs.** Four exports run at a time, and a fifth gets 503.

**The test.** The two tests in `crates/api/src/pace.rs`.
