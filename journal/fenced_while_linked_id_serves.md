# An erasure was `fenced` while a linked identifier still served

**How it showed.** A link was confirmed while the holder of one end was down. The ledger was lost, and recovered without the site that had sent the link.
An erasure of the other end was then `fenced` while predictions came from the linked identifier's records, and stayed so when the link came back.

**The causes.** No other site had a copy of the link. And after a chaos run had seen `fenced` step back, the ledger had been made to go on saying it (`grown_since_fenced`).

**The fix.** [Every member keeps every link](fenced_request_dies_with_one_site.md), so one that is left out takes none with it. `grown_since_fenced` is gone, with the simulator's allowance for it.
An erasure that gains an identifier is `accepted` until that one is fenced too.

**The tests.** `a_link_that_a_bystander_kept_is_followed_while_its_sender_is_left_out` in `protocol/tests/leader/copies.rs`, and
`an_erasure_is_not_fenced_while_an_identifier_whose_link_came_back_still_serves` in `links.rs`. Two tests there had demanded the false `fenced`.

**What is left.** A link is confirmed even if no other member is connected. If the ledger is lost before one returns, and is recovered without the sender, nobody else knows of the link.
An erasure is then `fenced` for the identifiers that the ledger knows, names the absent site in `waiting_for`, and steps back to `accepted` when the link returns.
`a_link_that_no_other_member_could_save_*` shows that, and is expected to fail. Closing it would refuse every link, and so every FHIR load with one, at a hospital whose peers are all down.
