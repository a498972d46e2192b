# A second attack on the fixes for hubs in doubt

A reader who had not written them attacked the fixes for cold starts, absence from etcd, a site's stamp, a repeated `tamsin join`, the scrub, the index of versions, a lone cut-off hospital and tracing at sites.
The reader found no wrong answer or lost data. What broke were honest cases that waited, or raised a false alarm.

## What broke

All four were reproduced with real processes, and are fixed.

- [A follower that was paused made a cold start](../bugs/paused_follower_starts_cold.md).
- [`tamsin recover --without` succeeded and did nothing](../bugs/early_consent_is_dropped.md) during a survey.
- [A loss that was written off came back with every recovery](../bugs/written_off_loss_returns.md).
- While too few hospitals were heard, `tamsin status` said `Only 0 of 1 hubs are voting`, since a site learned that number only with a lease. The refusal of a lease now carries it,
  as a new message. `recovery::a_site_that_is_alone_*` checks it.

The simulator and the outside check found two more, which are fixed too: [an erasure that completed without a removed holder](../bugs/returned_removal_ends_the_wait.md),
and [a false alarm at a newcomer](../bugs/first_load_precedes_the_stamp.md).

## What held

With real processes:

- A first start of one founder in three serves and takes loads.
- With two of four hospitals unheard, removing one lets the others serve and load. An erasure completes once the third is back, and the audit passes.
- Folders of 9c4fe45 and of 583ee7f, with three hubs and four sites that start in stages, wait at two sites and serve at three. No site says `records_missing`, nor does one whose `data/` is then moved by copying.
- Pausing each of five hubs in turn for seven seconds, with a hospital down, held up no erasure in ten pauses.
- A frozen site deposes no leader within 100 s.
- A version and its contribution are traced after a recovery `--without` a site.

By reading only: the scrub, the nested spools, the chains of versions, the move of a joining key, and unnoted records. An external etcd and a partition between hubs were not tried.

## Found by reading, and not reproduced

- The rule that half the members must be heard counts those that the ledger knows to have started. If the lost entries had started or admitted more, a request that most of them saw can still be forgotten.
  That was part of [the rollback in place](../bugs/rollback_in_place_serves_fenced_patient.md), which has since been fixed.
- A site noted its contribution only with a version that it installed, so one that only other sites had served could not be traced once the ledger was lost. [That is fixed](../bugs/lost_version_cannot_be_traced.md#a-contribution-that-its-maker-never-served).

## The changed tests

| test | verdict |
|---|---|
| Four expected failures in the two `recovery.rs`, now plain tests | As strict: only the marks went. The one about a repeated join passes because its application does not claim that it never ran; `joining::a_join_beside_*` shows that the command does not claim it either. |
| `shelved_versions_leave_no_index_in_memory` | Stricter: it looks up every name. |
| `a_leader_gives_way_to_a_hub_that_every_site_reaches` | Looser in time, 60 to 65 s for ten leases, and rightly: another test forbids giving way to one hospital within ten leases, so the old limit could never be met. |
| `a_version_that_only_lost_entries_named_can_be_traced` | The old one asked the hub, so any site could have answered. The new one asks the site that served the version, compares the whole answer and adds two 404s. It covers less, and the guarantees say so. |
| `roll-back-past-completion` in `scripts/promises` | As strict. The other sites are cut off instead of killed, so they keep the old version, which is the harder case. |
