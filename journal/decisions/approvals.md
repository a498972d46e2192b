# No hospital decides alone, and no hub decides at all

**The problem.** Any one hospital could invite a stranger, remove another, or have all train a model of its choice. Worse, sites took
the membership and the plans from a configuration that a hub had signed, so a hub needed no hospital for the last two. Once contributions are
sealed for the members, whoever can add a member can read them.

## Options

Weighed on paper; only the last was built.

| option | why not |
|---|---|
| Hubs count the approvals | Stops one hospital, and no hub. |
| A hash chain, in which each decision signs the one before | The simplest to check. But a ledger that is lost and recovered without a site forks the chain, and one branch must then lose. If that branch admitted a hospital, erasures complete without it for good. |
| Approvals that sign only the change, counted among whoever belongs at that point of the list | Branches can be joined. But a hub can show two real removals without the admissions that came before them, which leaves one founder as the majority. |
| Threshold signatures | One signature in place of 21, for a key ceremony at every change of members. They also hide who approved. |
| **A list of records, each of which signs the membership that it was decided among** | Chosen. |

## What was chosen

- A record is *sound* if enough of the membership that it names have signed it, and the records before it can have led to that membership. Sound
  records add up in any order, so a recovery joins two histories as it did before. The model's later revision wins, so an old switch that is replayed does nothing.
- Soundness is not enough for a site: a founder that was once alone could go on deciding "among the members of that time". So a record that is new to a site must also have
  enough of the *present* members. The hub asks the same before it enacts one, which is why an open proposal survives a change of members.
- Two honest histories can fail that test: in one, A removed B; in the other, B began a candidate. No rule can tell that from B conspiring with a hub, so the site stops
  and its operator accepts one exact list by its fingerprint. Plain `tamsin recover` is not enough, since a hub can provoke that.
- **Training and switching each need approval.** The first costs every hospital its cores and lets the others score its part. The second reaches patients.
- **A majority is of the members at the time.** Fixed at the founding, it would be one for a federation that began with one site, as the security page advises.
- An invitation is approved before the newcomer has a key, so it is still one file and one exchange. The masked pseudonym key is not signed and not in the record,
  because records travel in certificates, where a used invitation file would unmask it.
- Plans are named by hash, so a record is about 150 bytes and 66 for each approval.

It replaced the inviter's single signature, the lists of admissions and removals, and two messages by which a hub told a site that it was removed.
Hubs still sign the configuration, but only for other hubs: as evidence of lost entries, and for declarations and closed rosters.

## Why an unknown roster cannot be written off

A hospital that never started, or that a recovery left out, holds up every completion. We looked for an approved write-off.

| option | why not |
|---|---|
| Complete, with a note in the status and the certificate | `state` is what the EHR hook, exports and every older client act on, and `outcome` can only say `erased` or `not_found`. Either would be false, for any patient, with no way to know which. |
| A fourth state | Honest, but it is `fenced` with `waiting_for` and `reason`, which is what there is. |
| Only for a founder that never started | A ledger that is new cannot be told from one that was lost whole, so "never started" is the hub's guess. |

A majority can know that a hospital is unreachable, but not what is on its disks. What ends the wait is that hospital's own signature, which needs only its keys and an empty folder.
So the runbook has each hospital keep a copy of its keys. If they are destroyed too, the way out was a new federation. We [took the first option later](../bugs/hospital_without_keys_keeps_every_erasure_open.md), once certificates could name an unsure hospital.

## What the simulator found

With other timings, seed 11790 removed a hospital after a rollback that no hub could notice. It had three patients whom its roster in the ledger lacked. It erased them, as it should since no
erasure would reach them, and did not say that it lacked their records. It now saves that loss first.

## Wrong guesses

- I meant proposals to lapse whenever the membership changed. Two invitations could then not be gathered side by side.
- I first checked an invitation's approvals when it was used. The first newcomer raised the majority, and so voided the second's.
