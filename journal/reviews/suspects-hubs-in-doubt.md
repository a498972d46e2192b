# Suspects: hubs in doubt, consent and joining

| suspicion | verdict |
|---|---|
| An external etcd that is restored while the hubs are stopped does not mark them as restored. | Real by reading, and [fixed](../bugs/stale_survivor_completes_early.md): `faults::an_etcd_that_went_back_*` in `crates/ledger`. The mark can lose a race against a hub whose own archive was not cut, and is then tried again. |
| A hub that is still replaying counts as a witness. | Reproduced and fixed. An unfinished survey is now in the ledger: `doubts::a_hub_that_saw_heartbeats_*`. |
| One hub that was rolled back in place and one that lagged answer 404 for acknowledged requests. | Reproduced with a lone hub, and fixed. While a member is unheard, the routes that follow an erasure by its id answer 503 for one that the ledger lacks: `recovery::a_hub_rolled_back_in_place_*`. A mistyped id gets 503 too for that time. Lists and searches still leave the request out. |
| The mirror has no copy of the recovery log. | True, and still so. A site that had lost `data/` passed for heard, so an erasure could complete just before the site showed the records in its mirror. A site that shows no head must now vouch first: `doubts::a_site_that_was_not_heard_and_has_lost_*`. Such a site is no witness of a loss, and if the ledger is lost too, new certificates omit it for patients whom it had erased. |
| A site that lost its records together with the ledger does not say so. | Reproduced, and [fixed](../bugs/records_lost_with_the_ledger_are_not_missed.md). |
| Versions that only lost entries named cannot be traced. | Reproduced, and [fixed](../bugs/lost_version_cannot_be_traced.md). |
| An operator's consent is lost if no hub was reached and the site restarts. | True by reading, and left so: consent that outlived its occasion would let a later fork pass. The command has exited with 3, and the status asks again. Once a hub is reached, [the ledger keeps it](../bugs/backup_from_before_a_recovery_stops_erasures.md). The runbook now says this. |
| An expired invitation works once the hub's clock is behind. | Reproduced and fixed: it stays expired once any entry is dated after it. See `admission::tests::an_invitation_stays_expired_*`. A clock that jumps ahead therefore ends open invitations for good, and one that is behind throughout still prolongs them. |
| A `join` that is killed while writing its folder cannot be repeated. | Reproduced and [fixed](../bugs/join_deletes_admitted_key.md). |

## What the checks no longer excuse

- The simulator excused every early completion after a rollback in place. It now does so only for a hospital that was removed while it was unheard.
- With no healthy witness it let go of all promises about the lost entries. If the hubs know that they are copies, it now keeps them while any member's disk can show the loss.
- It forgot a newcomer unless the witness, or a site already in doubt, knew of it. Now any member's disk counts.
- It let `purged_at` go away with no rollback at all. It no longer does.
- Without the excuses, seeds 7,310,000 to 7,359,999 pass. But ordinary seeds seldom enter the window: with either wait taken out, 1,500 of them still passed. So
  `rollbacks_whose_witnesses_stay_down_*` aims at it. It catches each of those two faults within 90 seeds, and 7,200 further seeds of it passed.
- `roll-back-hub` used to leave a disk that looked like a copy. It is now a true rollback in place. `roll-back-ledger` does that to every hub and recovers without a site, and
  `restore-ledger-unseen` restores every hub while the only site that saw the lost entries is down.
