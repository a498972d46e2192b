# With many links, one emptied site deposed every leader

**How it showed.** With an index of 300,000 people, or after one request that withdrew 1.6 million links, a new or emptied site stopped predictions and erasures everywhere for as long as it ran.

**The cause.** Its welcome searched all links, and carried every withdrawal. That took longer than the leader may be silent.

**The fix.** A welcome carries no links. The site fetches them afterwards, [in pages](a_year_of_erasures_deposes_every_leader.md), and that page has the costs.

**The test.** `neither_a_welcome_nor_a_removal_makes_the_leader_go_through_the_history_at_once` in `protocol/tests/leader/copies.rs`.
