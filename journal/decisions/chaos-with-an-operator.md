# The chaos test gets an operator

## The problem

Seven bugs that gave wrong answers or stopped the federation were found by hand, while `tamsin chaos` ran clean for
millions of requests. It only ever broke what mends itself. It never lost the ledger, removed a hospital, changed the
model or damaged a key, because each of those needs somebody to follow a runbook, and the judge had no rules for them.

## What was added

An operator does what the runbooks say, with the real commands, while the load goes on. A step that does not succeed
within the run's patience breaks `recovers`. The rules were written from the documents, by someone who wrote none of
the fixes and before they existed.

| what is promised | how it is judged |
|---|---|
| A request survives the loss of the ledger | `durable`, `fenced`, `gone` and `suppressed` hold across a recovery. A site that is left out excuses nothing, since [other members have copies](../bugs/fenced_request_dies_with_one_site.md). |
| A state steps back only across a recovery | `forward` forgets what clients learned after the hubs' backup was begun, and nothing else. |
| A site that is left out holds everyone | `never-early`: whatever was asked for after the backup lists it in `waiting_for`, and is not complete. |
| Certificates stay true | `certified`: exact holders. One that is marked as recovered may omit only a holder whose own disk was lost too. The mark without a rollback is a violation. |
| The model and the membership survive | `in-force`: every answer outside a change equals the last decision. The twin is founded with the last seed and the last members. |
| A node refuses a damaged file, naming it | `names-damage`. One that runs with the file is held to every other promise. |
| `records_missing` false means that every row is there | `records-kept`: the EHR sends all that was confirmed, and no row may count as stored. |
| Rot at every hub, a hub rolled back in place, a full disk | No excuse for any promise, and an erasure must complete while the disk is full. |

Two choices were weighed on paper.

- **What a rollback excuses.** Forgetting all that clients knew at each one is simple, and would have excused the
  very bugs that we were after. The record says when the backup was made and who took each request, so the judge
  excuses only what the documents do.
- **How to see lost rows.** No route reads records back, and comparing with the twin at the end comes too late: a
  full resend has mended the loss by then. But a load says how many rows were new. So the EHR first does the careless
  thing, an old export, and probes as soon as the site says that it lacks nothing.

## What it found in 0.1

Four seeds for each, with only that kind of fault: four hospitals, 120k records and 1.5 s leases, on a 32-core VM busy
with other work. A run's time includes the loading, the twin, and 25 s of patience where it got stuck.

| bug | `--faults` | broken | runs | faults it took, and a run's time |
|---|---|---|---|---|
| A flipped `pseudonym.key` erases nobody | `damage-keys` | `gone`, `fenced`, `twin` | 3 of 4 | one, 10 s |
| Complete without a left-out holder | `recover-without-site` | `never-early` | 4 of 4 | one, 19 s |
| A recovery rewrites certificates and brings back the old model | `switch-then-recover` | `certified`, `in-force`, `twin` | 3 of 4 | one, 16 s |
| Rows lost silently | `wipe-then-restore-site` | `records-kept` | 4 of 4 | one, 16 s |
| A correction lost silently | `wipe-site` | `records-kept` | 1 of 4 | about eleven, 39 s |
| A removed hospital halts everyone | `remove-then-recover` | `recovers` | 2 of 4; the others got stuck waiting for it | one or two, 41 s |
| Rot at every hub destroys the ledger | `rot-ledger` | `recovers` | 4 of 4 | one to four, 47 s |

It also found what nobody had reported: a site with a sound disk said that records were missing during a recovery, and
a damaged `secret.key` or etcd certificate was refused without being named.

## Wrong guesses

- *Once any erasure is fenced, every site has heard of what came before.* Not a stranger's, which waits for nobody. When
  the operator ran out of patients, the judge blamed sites for serving the old model 0.2 s after a switch. It now waits a lease.
- *The record has every request.* Not one that was given up on. An erasure that was carried out but never written down
  looked like a lost patient. A request is now written when it is dropped.
- *An old export is stale in one way.* Ours also lacked the hours fed during every earlier loss. That kept
  `records_missing` up for a good reason, and is why the lost correction was found so seldom above.

## What it still cannot see

- A removed hospital that lies or floods. It runs the honest program.
- A site that loses its disk together with the ledger, or a second loss before a left-out site is back.
- A hub's full disk, damage to an address in a settings file, and rot while a node runs.
- A change to another learner or other features. Its models differ in their seeds.
- A removed hospital's contributions after the removal, since it answers no client. They are traced just before.
