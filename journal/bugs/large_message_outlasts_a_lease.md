# One large message on a narrow link outlasted a lease

**This is fixed.** The case under "What remains" ended when [members began to travel apart](../decisions/members-travel-apart.md), which also replaced most of the fix below. It was left over from [three](versions_crowd_out_leases.md) [earlier](new_leader_resends_the_model.md) [bugs](slow_hub_link_poisons_ledger.md).

**How it showed.** Predictions got 503 until the message had arrived. That could be one hospital's new members, a roster after a change of leader, or the entry of one large load on its way between hubs. No answer was wrong.

**Cause.** Askings and grants waited on their link behind whatever was long, and the leader granted nothing during a write. After an erasure, it also stopped renewing the older version's lease as soon as it began to send the new version.

**Fix.** What a lease means is unchanged, and so is the rule for a fence.

- **Askings and leases overtake long messages,** every 16 KiB (`node/src/wire/sending.rs`). A site lets its lease cover each version that it installs later, unless that is below a watermark that it has heard of.
  So a grant or a renewal overtakes only if the link has already carried the news of its watermark, whole and in its turn. None overtakes another.
- **Renewals go on while a welcome is under way,** unless a grant would cover less, as after a cold start with members unheard.
- **A large version's parts go ahead of its publication,** if that would raise the watermark (`ToSite::Coming`). The older version keeps its lease until most links have carried them, or until the oldest waiting erasure is two leases old.
  Only a holder's offer goes ahead, and only while no other hospital has an erasure waiting.
- **The leader touches the ledger beside an entry of 64 KiB or more,** and each touch grants the leases that were asked for before it began (`protocol/src/hub/leader/meanwhile.rs`).
  It grants nothing to a process whose lapse is in that entry, and nothing once the ledger is in doubt. The entry's parts go to etcd one at a time while they are slow.
- **None of this goes on once an erasure has waited two leases for its version,** or is held back. [An attack](../reviews/third-attack-on-leases.md) showed why.

**Measured,** once each, with three hospitals, leases of 5 s, and real processes on a busy machine. The members were 0.5 MB in all.

| what | refused before | refused after |
|---|---|---|
| new members take 20 s to reach the hub | 77 of 333 | 0 of 333 |
| they take 20 s to reach the sites | 228 of 330 | 0 of 330 |
| after an erasure, they take 9 s to reach the sites | 64 of 165 | 0 of 165 |
| one load of 50,000 patients, with 5 Mbit/s out of each hub's etcd | 91 of 333 | 0 of 441 |

**Tests.** In `crates/node`: `wire::asking_for_a_lease_overtakes_a_long_message_that_has_begun`, `a_lease_overtakes_a_version_but_never_the_news_of_its_watermark_or_another_lease` and `parts_that_are_sent_ahead_displace_no_version_and_cross_once`.
In `crates/protocol/tests/leader/pace.rs`: `the_older_version_keeps_its_lease_while_one_large_offer_crosses_narrow_links`, `an_offer_that_never_arrives_delays_its_fence_by_two_leases_at_most`, `a_lease_is_renewed_for_as_long_as_the_welcome_is_on_its_way`, and the two that begin with `a_touch_`.
In `crates/hub`: `only_a_touch_that_succeeds_without_a_warning_counts_beside_a_large_entry`.
In the simulator: `leases_that_overtake_long_messages_and_slow_entries_keep_every_promise`. The welcome was not measured on a narrow link, and the pace of an entry's parts has no test.

**Checked from outside.** One run of the check of the promises with this change (seed 7101, `mlp`, 48 faults, 288,521 requests) had 14 violations, of promises 8, 9 and 11.
All began in `roll-back-past-request`, [which was not yet fixed in that build](rollback_in_place_serves_fenced_patient.md).

**Cost.** The wire's format is 7. On narrow links the older version can serve for up to two leases longer after an erasure is accepted, and other versions wait meanwhile. It is fenced within three, or a second more if [the holder's offer has to queue](queued_holder_stays_in_service.md).
A large entry takes two more round trips. At 5 Mbit/s that load's 3 MB took 23 s, and requests waited behind it.

**What failed.** At first nothing changed for a member of 64 KiB, since nothing can overtake what TLS and the kernel hold. TLS is now flushed at every turn, but a link must still carry some tens of KiB well within a lease.
The touches alone did not help at 5 Mbit/s either. Each waited 1.5 s behind four parts, and the leader was deposed.

**What remains.** After an erasure a site needs a newer version, and no lease can stand in for that. It still gets 503 until the version arrives, if that is more than about three leases after the erasure,
if that is more than one lease and several hospitals have erasures waiting, if its link is much narrower than most, or if the version waits behind a long welcome or another version. Waiting longer would keep the erased patient in service.
A small version without the holder would do, but it would have to overtake the large one, and a link sends each version as a difference from the last. We did not build that.
Bound each hospital's members with `--relay-bytes`, or found the federation with a longer `--lease`. `pace::an_erasure_that_can_wait_no_longer_leaves_a_version_that_the_sites_have` is expected to fail.
