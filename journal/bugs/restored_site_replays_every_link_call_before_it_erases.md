# A restored site replayed every link before it took a request

**Found by.** An independent test of the fixes to restores.

**How it showed.** A site had sent 3,000 links one by one. After a restore and a recovery, a request there got no reply for minutes.

**The cause.** The site showed each call by itself, even when the hubs heeded none, and requests waited for that with no limit.

**The fix.** It first asks whether the recovery was whole. If not, it shows up to 10,000 links at once, and halves a batch that is refused. A request gets 503 after ten seconds.

**The test.** The script that found the bug failed after 60 seconds, and now gets its 202 within one. No ordinary test shows this, since it would have to time speed.
