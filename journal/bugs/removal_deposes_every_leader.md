# With many links, removing a hospital deposed every leader

**How it showed.** With an index of 300,000 people, no site was ever welcomed again after a removal, and restarting every node did not help.

**The cause.** After a removal, each welcome searched all links for those that the site should inherit. That took longer than the leader may be silent.

**The fix.** Every member has [every link already](fenced_request_dies_with_one_site.md), so a removal sends nothing, and history goes out [in pages](a_year_of_erasures_deposes_every_leader.md).

**The test.** `neither_a_welcome_nor_a_removal_makes_the_leader_go_through_the_history_at_once` in `protocol/tests/leader/copies.rs`. The two pages above have the costs.
