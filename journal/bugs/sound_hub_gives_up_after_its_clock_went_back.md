# A sound hub gives its member up after a clock went back

**Found by.** A reading of [the fix of an earlier bug](old_snapshot_of_one_hub_makes_a_sound_hub_give_up.md), and then a script.

**How it showed.** Three hubs founded a new etcd cluster with their clocks set back. One then went back to a snapshot of the earlier cluster, and another merely restarted. The second gave up its sound member, and requests waited for yet another cluster.

**The cause.** Only the clock put a new cluster's generations ahead of an earlier one's, so the snapshot seemed to remember a later state of the sound hub.

**The fix.** Hubs tell each other their cluster and the end of their archive. What a hub of another cluster remembers counts only if its archive has something that the hearer's lacks. Ignoring other clusters altogether could lose entries, since two hubs that both went back would outvote the third. Giving up only serves to found a cluster from the best archive, so it gains nothing if the other's archive is part of one's own.

**The tests.** `another_clusters_hub_shows_a_rollback_only_if_its_archive_has_more` in `crates/ledger`, and [the script](../../tests/known_bugs/fixed/sound_hub_gives_up_after_its_clock_went_back.py).

**The cost.** The hubs' lobby speaks differently, so all hubs are upgraded together. If the snapshot does have entries that the new cluster lacks, and the clock went back too, the hubs still found another cluster.
