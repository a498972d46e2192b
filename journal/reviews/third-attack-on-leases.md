# A third attack, on leases that overtake

A reader who had not written them attacked the fixes for [large messages](../bugs/large_message_outlasts_a_lease.md) and [slow members](../bugs/slow_member_lets_the_lease_run_out.md).
Nothing was found that serves a fenced patient. But the fixes let a patient whose erasure was *accepted* stay in service for too long.

## What broke, and is fixed

**Leases went on for as long as a large message took.** A slow entry or version used to end every lease. Now the older version kept its lease, though the version that would clear an erasure waited behind that message.
With two large loads and 5 Mbit/s between real hubs, the patient's shard answered 22.6 s after the 202, where [promise 18](../../scripts/promises/promises.md) allows 18 s. The rules set no bound at all.

An erasure is now *overdue* once it has waited two leases for its version. While one is overdue or held back, and for a lease after, a touch grants nothing and no lease overtakes (`Hub::leases_may_overtake`).
The same run then gave 13.5 s. The cost is that predictions are refused from then until the message has arrived, as they were before: 345 of 1,752 in that run.
The tests are `pace::touches_beside_a_slow_entry_serve_an_erased_patient_for_three_leases_at_most`, which failed without the fix, `pace::leases_overtake_no_version_while_an_erasure_is_overdue_or_for_a_lease_after` and `wire::no_lease_overtakes_on_a_link_that_is_told_to_keep_order`.

**A hospital that held nothing of a patient could delay the fence by three leases,** against [invariant 6](../../docs/architecture.md). Any large offer went ahead of its version, and the withdrawal of a silent holder waited for it.
A version now waits for an offer only while no other hospital has an erasure waiting. The cost is that an erasure at several hospitals gets no such help on narrow links.
`pace::a_bystanders_large_offer_delays_a_fence_by_one_lease_at_most` and `pace::a_large_offer_does_not_keep_a_silent_holder_of_another_patient_in_service` both failed without the fix.

## What was left open

[A holder whose offer waited for narrow links stayed in service.](../bugs/queued_holder_stays_in_service.md) That was older than these fixes, and its page says how it was fixed later.

## What held

**In the simulator.** With `Scenario::narrow`, a quarter of all versions, offers and welcomes take up to three leases, leases overtake them by the production links' own rule, and the leader touches the ledger beside slow entries.
Its leases overtake also while an erasure is overdue, which is more than a real hub allows. No fenced patient was served in seeds 0 to 19,999. When a grant was let past the news of its watermark, 25 of the first 300 seeds failed.

Two of those seeds, 12,948 and 17,761, failed otherwise, with `LeftBehind`. In both, the ledger lost a request whose reply was still on a slow link, so it was never acknowledged.
A holder brought back one identifier that it had taken along. The link had been made while a hospital was unheard, so the ledger left the others in a draft, where the model wants them erased.

The model was right. That is [the bug that seed 10054841 found](../bugs/held_back_request_forgets_its_link.md): the holder was sent the request without the order of its links. fde54fc fixed it.
At c5eeff2 both seeds pass, and with that commit's changes to `crates/protocol` undone, both fail as described. Seeds 10,000 to 19,999 and 40,000 new ones from 14,000,000 also pass there with `Scenario::narrow`.
The test, `leases_that_overtake_long_messages_and_slow_entries_keep_every_promise`, now runs 300 seeds with links and those two, besides 300 without.

**By reading only.**

- A touch compares the ledger's head, so a deposed leader's fails, and one that loses to the hub's own entry is ignored. It adds no entry, and a warning that it takes reaches the rules.
- A touch grants nothing beside a claim, a halt, the end of a survey or the lapse of that process. The fence counts from when the publication is written, which is after every such grant.
- A stopgap has only members of the version whose lease it uses, matched by digest under one model spec. Its name hashes the members that it serves, and they decide its weights.
- An overtaking message is one bounded frame, and is refused unless it is of a kind that overtakes. A half-read message is bounded as before.

## The tests that the fixes changed

- `pace::one_large_offer_crosses_narrow_links_in_parts` was an expected failure that demanded one remedy, versions in pieces. Its replacement asks for the aim, that leases go on, but only for a lease and a half and with one holder.
  It is weaker by itself. The expected failure `an_erasure_that_can_wait_no_longer_leaves_a_version_that_the_sites_have` and the tests of `wire` cover the rest.
- `limits::a_new_leader_welcomes_large_rosters_a_write_apart_and_renews_the_leases_of_those_who_wait` still names exactly who is renewed. It is as strict.
- `without_a_base_a_member_that_is_slow_to_load_costs_no_prediction` now waits for its answer, since a stopgap takes half a second. The slow member stays blocked meanwhile, and the risk and the name are checked, so it is stricter.
