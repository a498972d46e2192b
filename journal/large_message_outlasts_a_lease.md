# One large message on a narrow link can outlast a lease

**This is open.** It is what remains of [three](versions_crowd_out_leases.md) [fixed](new_leader_resends_the_model.md) [bugs](slow_hub_link_poisons_ledger.md).

**How it shows.** Predictions get 503 until the message has arrived. That can be one hospital's new members, all sites' rosters after a change of leader, or the entry of one large load on its way between hubs.
A hospital whose link is much narrower than most is refused alone. Nothing is lost, and no answer is wrong.

**Cause.** A grant waits on its link behind a version or a welcome, and the leader grants nothing during a write. Versions are paced to the links, but an offer, a roster and an entry are never split between grants.

**Why it is open.** A site would have to fetch an offer in pieces before any version names it, and keep its roster over a change of leader. Both change the protocol around leases, and were not tried.

**Meanwhile.** Load in smaller parts, and bound each hospital's members with `--relay-bytes`. A new federation can have a longer `--lease`.

**Test.** `pace::one_large_offer_crosses_narrow_links_in_parts` in `crates/protocol/tests/leader` is expected to fail. The cases of the rosters and of the entry have no test.
