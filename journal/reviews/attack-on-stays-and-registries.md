# An attack on single stays, old records, registries, digests and the hub's database

A reader who had none of the authors' reasons attacked these five changes with real processes. It used debug builds of bff5a742, and of the limit on age just before that landed.

## What broke

1. **A limit on age erased a stay that was not due.** A stay came with the mistyped date 2002, and a whole stay corrected that to 2026. The old table was then sent again without a time.
   The reply said `unchanged`, the date went back to 2002, and a limit of five years erased the stay for good. A table with an earlier time likewise undid a correction that had stated none.
2. **A mirror that returned lost the correction of a date.** The site had been restored from a backup, and had taken a load of the patient's other stay. The join kept the backup's date, and `records_missing` ended.
3. **A successor stored the stays that its predecessor had erased,** since a stay's id is keyed with the hospital's own secret. [That is fixed in part](../decisions/erasing-one-stay.md), and is a known issue without the former secret.
4. **A registry's patients stayed in the model for good.** Every `data/` was restored from one backup, and the mirror kept the audit trail. The ledger had lost the list's requests, but the trail counted its patients as requested.
   The next whole list was taken with nobody new, and the status showed no trouble.
5. **A folder in `data/state/tables/` stopped a hub at every start.** The engine panics on it, so the hub never came to rebuild its database.

The first four have one cause. Each feature added a fact, such as a date, a stay's id or a place on a list, beside facts that already had rules for old loads, joins, successors and lost ledgers. The new fact did not get those rules.

## What was done

**Dates.** A corrected date now has the time of its correction, and the dates that whole stays have replaced (`store/src/dates.rs`). A join gives the returning copy the dates that were sent since the loss, and takes the result.
We did not refuse every undated change after a correction, since a second correction would then be dropped without a word. Nor does the later day simply win, which would keep a stay too long.

**Registries.** We weighed three ways to notice lost requests, and timed none of them:

| way | verdict |
|---|---|
| Look up one patient of each batch | Unsound. Most patients of a list are erased already, so the one may survive while the others are lost. |
| Look up the whole list after each start | Sound, but it is millions of lookups for every restart. |
| Look it up only if the ledger's mark of the trail is not later than the list's last request | Chosen. A ledger with a later mark has all that was requested before it. |

Those who are lost leave the list with the event `registry_requests_lost`, and the status asks for the list again. The first version changed nothing, because the register passes over events that name nobody. Running the script again showed that.

**The database** is now checked for such a folder before it is opened, and is then rebuilt.

## What held

- Seven random histories had 253 erasures of stays and patients, among crashes, backups, empty disks, mirrors and lost ledgers, some with `mlp` and with serving while retraining.
  No erased stay returned, no record was lost in silence, and the certificates, audits and twins agreed.
- A stay was erased while its patient was set aside, while loads of it raced, and while the mirror was away.
- A roster of 25,000 was welcomed in parts while erasures went on. The site had been frozen, restored whole or in part, emptied or damaged. It missed no erasure, and `records_missing` was right each time.
- A hub's database was stale, from a twin, flipped, cut, partly deleted or on a full disk. That changed no status, suppression or certificate. All but the full disk were also tried with three hubs after an upgrade from 6881317d.
- In 24 random groups of charts with one number, every carrier was erased or set aside, and two that contradict each other were never both erased.

## What is left

- Every welcome lists all the stays that its site has ever erased, in one message, and the leader's estimate of a welcome's cost leaves them out. A limit on age makes them millions.
  After 100,000, a hub's restart and one erasure took 1.75 s, against 0.29 s before. That is one run of a debug build on a busy machine, and includes the replay of the ledger.
- If a stay is erased just before a disk is lost, or the ledger goes back to before its erasure, `records_missing` can last through a resend that lacks the stay. The runbook now says so.
- By reading only: where two copies come from different histories, the confirmed copy keeps its date even if the other has a later correction.

## The changed fault tests

- The test of a running site's welcome became six in `leader/rosters.rs`, and the simulator now compares each welcome with the ledger's roster. That is stricter.
- The test of welcomes that go a write apart now has rosters of 10,000, and had 50,000. That is the largest roster that goes in one message, and its assertions are the same. It does not cover leases while several sites are sent parts.
- The simulator lets a restored disk keep an erased stay if that disk has ever been full. The documents allow it only until there is room, so this allowance is wider than the promise. It has not been narrowed.
