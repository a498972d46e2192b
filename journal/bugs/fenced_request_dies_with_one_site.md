# A fenced request was lost with the ledger and one site's disk

**How it showed.** A request was acknowledged and fenced while its holder was down. The ledger and the disk of the site that had taken it were then lost.
Every hospital took part in the recovery, and afterwards the request was 404 and its patient served again.

**The cause.** Only the site that took a request, and the holders that were connected, kept a copy.

**The fix.** Every member keeps a copy of every request, link, withdrawal and completion. A copy is a receipt that is encrypted under the hubs' `receipt.key`
(`protocol/src/copies.rs`), so a hospital learns from it only that there was a link, a withdrawal or something else. Sites fetch the copies [in pages](a_year_of_erasures_deposes_every_leader.md)
and keep them in `recovery-log/copies`. The reply to a request or a link waits until a second member has it on disk (`hub/leader/copies.rs`).
It waits two seconds at most, and not at all if no other member is connected, because an erasure must not depend on other hospitals. The copy is then made when one returns.

**The tests.** `a_bystander_brings_back_a_request_and_a_link_that_it_cannot_read` and `a_request_waits_for_a_member_that_is_there_and_not_for_one_that_is_away`
in `protocol/tests/leader/copies.rs`, and `recovery::a_request_outlives_the_ledger_and_the_site_that_took_it_*` with real processes.

**The cost.** A request or a link takes one more round trip and one more site's sync. Every site's disk grows by about 190 bytes for each erasure and an estimated 120 for each link
in the whole federation, which is about 140 MB a year at 2,000 erasures a day. In a recovery every member gives back the whole history, so the leader's work grows with the number of hospitals too.
Messages between nodes have a new format. An older folder is read as it is, and its site then fetches all the copies.

**What was weighed.** Two or three chosen keepers would cost less disk. But they can be down while others are up, and the ledger would have to record who has what.
With every member as a keeper, the rules for holders, heirs of removed hospitals and keepers of completions could all be deleted.
