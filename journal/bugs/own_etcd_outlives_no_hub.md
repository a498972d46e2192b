# An operator's etcd outlived the hub's archive

**How it showed.** With `--etcd`, a hub whose `data/` was emptied or restored never led again.

**Cause.** etcd still had the head, but had trimmed the entries before it.

**Fix.** The same as for [hubs that were emptied in turn](hubs_emptied_in_turn_never_recover.md), with the same cost.

**Test.** `progress::a_head_that_no_hub_can_reach_gives_way_to_the_longest_archive` runs with one hub too, restored from a backup.
