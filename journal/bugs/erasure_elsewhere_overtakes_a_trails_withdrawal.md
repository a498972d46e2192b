# An erasure elsewhere overtook a trail's withdrawal

**Found by.** An independent test of the fixes to restores.

**How it showed.** Every node was restored, and only one site's trail had a withdrawal. That site greeted the hubs and stalled. An erasure at another hospital followed the link, and took a stranger.

**The cause.** Only the site that had the trail held its requests back.

**The fix.** A site whose disk may have gone back opens its trail before it dials a hub, and says ahead of its hello whether it has links to show. If the ledger is at a cold start or halted, the leader writes that down, so that it binds later leaders too.
Until that site has shown its withdrawals or is removed, a request that names a linked patient gets 503, and so does a link or a chart that names an erased one. The reply names the site.

**The cost.** If that site stops in between, those calls wait for it. After a reboot, a site joins the hubs only once it has read its trail.

**What is left.** Nothing waits while a hub of the previous release is in the federation, for a trail that is merged or first opened after the hubs have gone on, or for a site that they have gone on without.

**The test.** `test_no_hospital_follows_a_link_before_every_restored_trail_is_shown` in `tests/test_restored_trails.py`, which we saw fail first. The script that found the bug now passes.
