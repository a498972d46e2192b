# What caused the checks' unexplained failures?

These failures of fault tests had no proved cause. **Their records and logs are gone, and a seed does not fix the timing of real processes, so each verdict comes from reading.** A later pass is mentioned only as what it is.
[A second page](second-reading-of-the-fault-tests.md) covers the judges themselves.

## The promise check and chaos

| failure | verdict |
|---|---|
| Seed 70008 found a retired checkpoint 3.4 s after `purged_at`. | **Equal bytes, by the code; not proved.** The scan before it lacked the file, so it was newly written. At that commit `CheckpointStore::store` admits a file under the lock that records erasures, before it writes a byte, and refuses one whose label has an erased patient. So the label lacked her. The judge compares only the digest of the learner's state, which those trees often shared. A wrong label would look the same. |
| Seed 70014 broke promises 16 and 17 702 times. | **Very likely equal bytes; not proved.** The shard was withdrawn, retrained, and came back with its old digest, just after a chart of equal length had returned to that slice. A trial gave equal bytes for 13 of 20 such exchanges. The check's learner now hashes every row into its state and says whom it saw, so a recurrence would be a real bug. |
| In seed 72007 an erasure completed 34.3 s after a reboot. | **No promise was broken.** It was acknowledged, fenced and purged in time, and promise 72 sets no time for retraining. The 30 s are the scene's own, and stay. The fault before it had waited 111 s for the machine to answer within a second, where other runs waited 7 to 11 s. |
| Seed 71001 had not recovered when the run gave up. | **Open; the disk is the likely cause.** No etcd member answered in time for a minute, and another federation on that disk slowed 200-fold in the same minutes. The run ended before the stall did. A run now waits five more minutes, which would tell the two apart. |
| In seed 71010 a request took 3.5 s while a keeper was down. Two others took 1.9 s and 1.6 s. | **No wait for a keeper exists in the code; the machine is the likely cause.** `Held::is_saved` releases a request once a quorum has it, and a quorum of three or more includes the one further copy that a request needs. Its patience of 2 s is for federations of two. Requests had taken 2.4 s just before that fault. Five such scenes at a load near 100 have since had no request over 0.14 s. |
| In seed 64006 a hub aborted as its file system was shut down. | **Probably deliberate; not proved.** At c5eeff2 `Shelf::get` panicked when it could not read a page, every panic aborts, and a file system that is shut down fails each read. We found no other panic on a disk's error in the hub or the ledger. `give_up` in the hub's database still stops it so. That costs time and no answer, and the run's other promises held. |
| Chaos with seed 770105, at 40 hospitals, has no verdict since the keepers came. | **Open.** Its one long run at d5d8d780 broke no promise in 38 faults, and then failed `recovers`, since an emptied site's resend was still under way after 300 s, at up to 14 s for each load. Nobody has traced why the loads were so slow. It needs 25 minutes of a quiet machine, and was not run for this page. [It has since passed at 58204880](../bugs/status-waits-for-the-disk.md). |
| Promises 52 and 69 each broke once on the unreleased version, at a load near 1,000. | **Open.** Tasks then waited for the disk 96% of the time, and a lookup with no fault took 2.7 s. Nothing else is known. |
| No whole run had the widened check. | **Open in part.** The limit on age now meets crashes, restored disks and a batch that waits. No whole run has had those, the overlapping faults or the default lease. Promises 74, 75 and 77 are still untested while members serve during retraining. Drafts of lists of stays meet no fault but a crash, and no real machine has lost power. |

## The simulator

No seed was run for this page. Each takes another path on later builds, so a pass would explain nothing.

| seed | verdict |
|---|---|
| 100533233, a step back during a halt | **Probably the model; not proved.** The oracle excuses a lost fence only for identifiers that gained a link in the same entry (`grown`). But `completions.rs` stops counting a complete erasure as fenced only once another of its identifiers is open. If the link returns in one entry and that identifier's request in a later one, the step comes when `grown` is empty, while the status stays complete. That matches the trace as it was described. A scripted test with that order would settle it, and does not exist. |
| 100010076 and 100010486 | **Unknown.** Their build was never committed. Other paths through the first one's scenario met a mistake of the model, which was mended. Nothing more can be learned. |
| 23024887, a purged patient at a restored site | **Probably the model; open.** The oracle excuses a backup only for the erasures that are promised when it is restored, and the ledger had lost this one just then. The site had asked for no lease and made no offer, and promise 9 demands the purge only before it answers. The excuse should cover every erasure that was ever purged, which `takes_part` would still end. |

## The test suite

| failure | verdict |
|---|---|
| A test of Ray failed in CI. | **[Fixed](../bugs/ray_test_fails_when_a_process_ends.md).** |
| A pytest worker died once in a thread of gRPC. | **Open.** No test or helper now imports Ray or gRPC into pytest's own process, by a search of their imports, so we cannot say what loaded it. |
| Ray Client once failed to start its server. | **Open.** No log was kept. The placer tries twice. |
| Tests time out on a busy machine. | **The cause is known for those that were read.** Training runs at a niceness of 10, and so gets about a tenth of a share beside other work. A completion waits for training, but no fence or purge does. Nine Python failures and that of the test about a late chart were never read, and stay open. |
| The test of `copies` allows a step eight times as large as it did. | **Still looser.** It asserts again that no receipt is repeated. Nobody has measured how long such a step holds up the leader. |
| The test of `taking_back` allows seven histories. | **A stated cost.** Each of seven keepers gives its history back once, and no promise bounds that. |
| The test of welcomes has rosters of 10,000, where it had 50,000. | It hid [a bug, which is fixed](../bugs/roster_in_parts_lets_a_lease_run_out.md). The test of that fix has three rosters of 50,000. |

## The documents

The list of promises no longer claims that none has gained an exception. Promises 22 and 83 keep theirs in their own words. Where a page still contradicted a promise, the promise stands and is marked as broken.
The page of limits now has the default lease, and the journal's index no longer lists two fixed bugs as open.
