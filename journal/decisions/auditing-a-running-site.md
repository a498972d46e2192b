# Auditing a site that keeps working

## The problem

An audit must catch a site that lies, and must not accuse one whose records merely changed while it was looking.

## Who retrains

*Overturned in part: for a Python learner, [the auditor must bring the worker too](the-auditors-learner.md).*

The first version (669879a) was a method of the site's engine, meant to be called through a route. It was simple, and
proved little: a site that attests without retraining can also answer "all agrees". Restarting the site with an honest
binary is no better, since an honest site purges on start and so destroys the evidence.

Since 7d884ac, `tamsin audit` reads the files and retrains in its own process. The site only relays what the ledger has
of it, under a hub's signature and the auditor's nonce. It can still claim to be busy for ever, which gives exit code 3,
never 0.

## No false alarms

| option | outcome |
|---|---|
| Stop the site | Rejected: erasures would wait for the audit. |
| Retrain from the live files, and retry on a difference | On paper only. The default layout has four shards that take seconds each, and a load changes one many times a second. |
| **Pause loads, copy the records to memory, resume, retrain** | Built. The pause covers only the reading. |

Erasures are never paused, so a reading can still be torn. What makes that safe is that the two outcomes need different
care. Agreement is proof whenever it was read. A difference counts only if the site was settled on the same commitments
before and after; otherwise just that shard is read again.

One site of 554,000 records in a federation of 40, default learner, release build of 58db385, 32-core Xeon VM very busy
with other work. At rest the audit took 3.7 s of CPU and 76 MB. With about ten loads a second, three audits at each rate:

| erasures a second at that site | passed | took | longest that a load waited |
|---|---|---|---|
| 0 | 3 of 3 | 3 to 4 s | 1.2 s |
| 1.3 | 3 of 3 | 2 to 9 s | 0.6 s |
| 4 | 3 of 3 | 3 to 5 s | 0.7 s |
| 17 | 3 of 3 | 8 s | 1.6 s |
| 38 | 3 of 3 | 13 to 28 s | 2.3 s |

An audit that never finds the site at rest skips two checks, stray checkpoints and the contribution, and its report
lists them as taken on trust.

## Which files does an audit read?

At first, only those in `records/` and `checkpoints/`, and not one named `probe`. An outside reader kept an erased patient in `records/probe`, and in a `records.bak` beside it, and the
audit passed. As in [a certificate](a-label-at-both-ends.md#a-contributed-checkpoint-outlives-its-file) and [the warnings](when-a-risk-is-doubtful.md#what-is-absent-is-not-in-order),
what was unread passed for being in order. Looking for the same mistake found another: a segment's number with a leading zero named a file that was listed and never opened.

| option | outcome |
|---|---|
| Search every file for frames, and pass the rest | A compressed copy passes. |
| Allow a list of names | A copy under an allowed name passes, as `probe` did. |
| **Both: a name says which test the file must pass, and an unknown name fails** | Built, in `commands/audit/survey.rs`. |

A checkpoint must have the state that its label names and nothing more, and a mark at most one byte. The audit trail and the logs have free text or unused room, so no test of their format
could show that they hide nothing. They are searched for frames at every offset and for a checkpoint's label at either end, and the report names them as taken on trust.
The price is that a new kind of file in `data/` fails every audit until the survey is told of it.

## Does the report claim more than was checked?

A second outside reader found that it did, as [a card](when-a-risk-is-doubtful.md#a-card-claimed-more-than-was-checked) did. The audit of one certificate looked for the checkpoints that this
certificate names, and signed "It has kept no retired checkpoint" while those of another erasure lay on disk. And "every bit agrees" was said over an erased patient's records in three places that were read and never judged.

| where | now |
|---|---|
| The padding after a frame, up to 15 bytes each | Must be zeros. The frame stays intact, so rot there costs no patient, and a restart wipes it. |
| A checkpoint's second label | The file must be the very bytes that its first label and its state encode to. |
| A superseded frame, with a stay that has since moved to another patient | Must be gone. |

Requiring that a superseded frame be of a patient who is held would not do: the stay's former patient was. Failing on any such frame would accuse an honest site, which wipes them at its next
upkeep. So a site now wipes them before it answers a challenge, and the auditor counts only those that were superseded before an answer and are still there after it. That takes a second scan, and only if the first found any.

A site holds its own key, so it can write any notes or label that it likes, or file a stay under another identifier. No test of form rules that out, and every report now says so under *Taken on trust*.

## What the tests taught

The binary has no switch for cheating. The tests edit a site's files instead; "attests without retraining" is the old
checkpoint filed under the clean one's name, which the site then commits to.

- That cheat at first never reached the audit: the hub rejected a checkpoint with more records than the manifest
  claimed. The test now loads a stand-in patient to even the count, as a careful cheat would.
- The first test for false alarms could not fail. With "at rest" forced to true it still passed 3 runs of 3, because each
  erasure in it followed a load, and so the pause stopped both. Erasures now draw on a stock of patients, and the same
  sabotage failed 2 runs of 3. It depends on a race, so it will not catch that mistake every time.
