# How is one stay erased, and how do old stays leave?

**The problem.** A stay that was filed under the wrong patient could leave only with that whole patient. Its erasure must keep every promise of a patient's, through old backups and a lost ledger, and we did not want a second path to keep them on.

**What we did.** A stay's id has the type of a pseudonym: six bytes of its patient's, five of a keyed hash of the patient and the encounter, and a mark. Requests, fences, attestations and certificates treat it like any other.
The hubs know only that its one holder is the hospital that asked. The site finds the patient, and the checkpoints that saw them, by the first bytes.

| option | why not |
|---|---|
| enrol the stay's id on the roster, and then erase it | A site that is restored from a backup while the ledger is lost has no such id on its roster, so nobody would owe the erasure. |
| name every stay in each checkpoint's label | It doubles the labels, for a rare event. |
| **an id that begins like its patient's, and is on no roster** | Hubs can tell that some stay of a pseudonym was erased. Every welcome lists all the site's erased stays, at 17 bytes each, since the roster's digests do not cover them. |

Only the last was built. The purge writes the patient's other stays anew before it drops the old frame, so a power cut loses none of them. The price is that it needs room on the disk, which a patient's purge does not.

## What went wrong on the way

- **A recovery signed a roster that had the stays' ids in it,** so the ledger could never be vouched for. The simulator found that in 338 of 3,000 seeds.
- **A dozen more seeds failed, and we first blamed the budget for checkpoints.** The cause was the simulator's own members, which had grown long enough to be read as real ones.
- **A hospital's successor stored the erased stays again,** since it has a new secret and was never told their ids. It is now told them, and knows the stays if it is given the old secret. Without that it cannot, and nothing stops the load.
  An id keyed with the federation's key would need no such step. But the released frames have only the hash under the site's secret, so no old backup could be purged by it.

## The limit on age

A limit in years is only a site that asks for such erasures by itself. No hub learns a date.

- **The limit is kept in the audit trail,** and not in the site's settings. So it has an author and outlives the disk, and a backup cannot revive one that was lifted. If the trail may have lost a later change, the limit is suspended, because an erasure cannot be undone.
- **Today is the earlier of two clocks,** the site's and the leading hub's, so one fast clock erases nothing early.
- **A batch's certificate is its stays' certificates in one file.** One erasure for a whole batch would be far smaller. But the ledger would then not name the stays, and a site with an empty disk could not suppress them.
