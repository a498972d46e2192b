# A holder whose offer waited for narrow links stayed in service

[A reader who attacked the leases](../reviews/third-attack-on-leases.md) found it. The queue, and what remained open below, ended when [members began to travel apart](../decisions/members-travel-apart.md).

**How it showed.** Five real sites had leases of 3 s, and three of them links of 0.3 Mbit/s. While one hospital's 1.7 MB of new members crossed those, a patient of another was erased.
The patient's shard still answered 41 s after the 202, where [promise 18](../../scripts/promises/promises.md) allows 12 s. The status said `accepted`, which was true.

**Cause.** [Versions are paced to the links](versions_crowd_out_leases.md), and a holder whose clean offer waited for its turn kept its slot. Until that turn the low watermark stayed, and so leases covered the patient.
A turn can take [30 s](stuck_links_hold_up_every_erasure.md).

**Fix.** Once an erasure has waited two leases and a second, the next version must be clean of it, however busy the links are (`SiteProgress::is_out_of_time` in `protocol/src/hub/slots.rs`).
The last lease that covers the patient therefore ends about three leases and a second after the request.

- Small offers go into that version out of turn, up to one version's allowance in all.
- Any other holder's slot is emptied, which costs the links nothing. Its offer stays in the queue, and it returns in its turn. The erasure is fenced meanwhile, and complete after that turn.
- The same limit holds for a live holder that has nothing clean to offer. It used to have ten seconds, which was too long for leases under 3.5 s.
- A site keeps its session when a later erasure overtakes its queued offer, since it will offer again anyway.

**Measured** with real processes on a busy machine, once each unless several figures are given.

| what | before | after |
|---|---|---|
| five sites as above: the last answer from a version with the patient, after the 202 | 26.1 s | 8.3 s |
| the same with 200 patients, whose holder's offer is too large to go out of turn | not run | 8.5 s |
| ten sites on a narrow link, 60 erasures a second for 30 s: predictions refused | 83 of 2,291 | 0, 0, 69 and 407 of about 2,200 |
| in those runs, the fewest shards in service, of 200 | 166 | 40 to 60, where recorded |

**Tests.** In `crates/protocol/tests/leader/pace.rs`, `a_holder_whose_offer_waits_for_room_leaves_service_within_three_leases`, `a_holder_whose_large_offer_waits_too_long_leaves_the_model_and_returns_in_its_turn` and
`offers_that_can_wait_no_longer_add_little_to_busy_links_and_the_others_keep_their_turn` failed without the fix. `a_holder_that_has_left_the_model_keeps_its_session_when_an_erasure_overtakes_its_offer` covers the session.

**Cost.** While erasures come faster than the links carry new members, whole hospitals leave the model, base and all, and each must send everything again to return. Risks then have the warning `partial_model`, and are refused below `min_serving_share`.
Such an overload can also still cost predictions for want of a lease, and in one run of four it cost far more than before. We did not find out why.
With a lease under 4.5 s, a busy holder is withdrawn sooner than before.

**What failed.** A first attempt withdrew such a holder after ten seconds, and was taken back because one storm then had 4 of 1,070 predictions refused. That was probably [another bug](late_site_skips_its_version.md), which struck now and then with or without the change.
The second attempt closed a site's session whenever its queued offer was overtaken, as the leader always had. In the run with ten sites, the withdrawn ones reconnected again and again, and 551 of 2,339 predictions were refused.

**Across a change of leader.** A new leader counted each erasure's wait from when it took office, and renewed leases for up to ten seconds while the sites sent it their contributions again.
Until it has made its first version, it now grants no lease once the ledger has an uncleared erasure that is two leases and a second old by the wall clock (`Slots::is_late_with_first_version`).
That costs the predictions of those seconds at every hospital: with one slow holder and a killed leader, 62 and 65 of about 260 were refused, against 3 of 306 before. The patient last served at 9.7 s, against 12.8 s.
`pace::a_new_leader_counts_the_time_that_an_erasure_has_already_waited` fails without the rule. As an expected failure it began the new leader's wall clock at zero again, so its clock now runs on.

**What remains.** A new leader whose clock is behind ends the leases later by as much, though no later than before, and no fence depends on that clock. Nothing but the clocks can tell it how long the ledger's last entry has waited.
To take every open erasure for overdue instead would refuse predictions at each takeover in a storm. `pace::a_new_leader_whose_clock_is_behind_counts_that_time_too` is expected to fail.

By reading, a site with an empty slot lets go of an offer as soon as an erasure overtakes it. If that offer gets its turn within the next second, the site cannot open the version, and may refuse predictions until its next offer is published. We do not know whether that happened in any run.
