# An erasure was `fenced` while a linked identifier still served

**How it showed.** A link was confirmed while the holder of one end was down. The ledger was lost, and recovered without the site that had sent the link.
An erasure of the other end was then `fenced` while predictions came from the linked identifier's records, and stayed so when the link came back.

**The causes.** No other site had a copy of the link. And after a chaos run had seen `fenced` step back, the ledger had been made to go on saying it (`grown_since_fenced`).

**The fix.** [Every member keeps every link](fenced_request_dies_with_one_site.md), so one that is left out takes none with it. `grown_since_fenced` is gone, with the simulator's allowance for it.
An erasure that gains an identifier is `accepted` until that one is fenced too.

**The tests.** `a_link_that_a_bystander_kept_is_followed_while_its_sender_is_left_out` in `protocol/tests/leader/copies.rs`, and
`an_erasure_is_not_fenced_while_an_identifier_whose_link_came_back_still_serves` in `links.rs`. Two tests there had demanded the false `fenced`.

**A second way.** A link was still confirmed when no other member was connected. If the ledger was lost before one returned, and was recovered without the sender, nobody knew of the link, and the erasure was `fenced` as before.
A link is now confirmed only once a second member has saved it, unless there is only one, and gets 503 otherwise. `a_link_that_no_other_member_could_save_is_not_confirmed` shows that.

Both keepers can be left out of a recovery, too. So while two or more members are left out, an erasure takes its steps but is not called `fenced`, until all but one are back or removed.
`no_erasure_is_called_fenced_while_both_keepers_of_a_link_may_be_left_out` shows that.

**What that cost.** After a recovery `--without` two hospitals, new erasures say `accepted`. A hospital whose peers are all down cannot have a link confirmed, nor finish a FHIR load that has one. The link takes effect all the same, and sending it again is safe.

A request is still acknowledged by its own site alone, since an erasure must not wait for other hospitals. [That has a limit.](../reviews/limits-without-a-fix.md#the-only-copies-are-at-hospitals-that-a-recovery-leaves-out)
