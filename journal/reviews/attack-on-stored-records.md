# An attack on ancestry and on the times of records

Somebody who had not seen the reasons for [ancestry](../decisions/which-copy-is-newer.md) or for [the times of records](../decisions/old-record-or-correction.md) read the code of c5818e00 and tried to refute the documents with real processes.
Most of the bugs came from reading. The two worst came from a script that restored the hub, `data/` and the mirror to random backups for 16 rounds, with the first rounds under an earlier release.
It asked for more than "no silent loss": if one copy was whole, nothing may be lost at all. The weaker check passed in every run, because the alarm was on for other reasons.

## What broke

| what happened | cause | what was done |
|---|---|---|
| The hub and `data/` went back to a backup, and the corrections on the whole mirror were wiped. After a reboot nothing said so. 6881317d kept them. | A frame of the first format has no list of ancestors, and one that was built on the ledger's seal has a gap in its list. "Not listed" was read as "not an ancestor". | A list says below which revision it may have a gap. If `data/` may have gone back and its frame fits in the gap, the mirror's values stay, and the site reports the difference. |
| A hub's backup and a mirror from an abandoned history undid a correction in silence. 6881317d did so too. | The ledger showed the site's own endorsement from a higher epoch, and so counted as whole. Epochs recur when every node goes back. | The endorsement counts only if the site's disk may have gone back. After a mere reboot either could be true, so the site expects both sets of values, and reports the difference. |
| A backup from before a removal passed for whole after a write-off. 6881317d raised the alarm. | Comparing by content assumes that rows only grow, and a write-off shrinks them. | A frame that may be an ancestor of the confirmed one does not end the alarm by having more rows. |
| After the hub alone went back, a site that lacked nothing said `records_missing` until a write-off. | The ledger's older note fell into such a gap, so the site expected values that had been corrected since. | A site whose disk is known to be current drops a note that fits in the gap. |
| A mirror that returned undid a later correction, or a removed stay came back. | The join took an hour's stored time for the time that its load had stated. | The author's random restores found the same, and the site now keeps the stated times. A new test compares the join with a chart that was never lost. It found that a stay which was revived and then corrected was removed again, which is fixed too. |
| A mirror that returned undid new labels. | The join judged a whole stay's labels by the rule for tables. | It applies the rule for whole stays to them. |
| An export whose manifest was older put its labels back with `--fhir-replace`. | The flag skipped both tests for old labels. | It skips only the one that guesses. |
| A table from a source with a fast clock, sent again, undid a later correction. | The correction counted as of its arrival, which was before the table's time. | It counts as later than all that the stay already has. |
| `records_missing` stayed true when a removal was sent again before its rows. | The checksum has each removed hour, and rows that were left out left no trace. | While records are missing, such hours are noted as removed. The runbook says how to name them. |
| With `?as-of=`, an old table counted as the newest. An unreadable `transactionTime` was ignored too. | Both were read as "no time". | Both are refused. |

The first four have one cause: a proof that is absent was taken for proof of the opposite. Revisions are back in two places, but only to rule an ancestor out, and never to decide in silence.
The tests are in `tests/test_restored_copies.py`, `tests/test_older_records.py` and `intake` in `crates/store`.

For the first bug, the restored frame could have stayed in use, with only the alarm added. But a mirror that outlives a restore is far likelier than an abandoned mirror that also has a gap, and the mirror exists for that day.
The price is an alarm that only a write-off ends. In the rare case, the abandoned values are used until the records are sent again.

The first fix for the second bug always expected both sets of values. An older test in `losses` failed, since a backup that the site does not recognise as one then left an alarm that no resend ended.
Where a lone frame lacks what the ledger has, only the ledger's values are expected, as before.

## What held

- Three federations with the same keys served one version: two that got twelve dated tables, whole stays and removals in different orders, and one that got only the outcome. That held for `ridge` and for `mlp`.
- No bytes of an erased patient stayed in the records after `data/` and the mirror went back to different backups, and the audit passed.
- A complete erasure outlived a ledger from an abandoned history.

## What stays open

This is how the attack ended. All of it but the alarm that only a write-off ends [was taken up later](../decisions/which-hour-is-newer.md).

**An abandoned mirror can change a row that was since sent unchanged.** A backup has a pulse of 85, which is then changed to 250. Every node goes back to the backup, without the mirror, and 85 is sent again.
That load changes nothing, so it makes no new holding. When the mirror returns, it names the confirmed holding as its ancestor, and 250 stands, even if the 85 had the later time.
A new holding for every load would prevent it. But each nightly table would then write to the ledger for every patient, and would make a rival of every honest mirror, whose corrections would be dropped.
An expected failure in `tests/test_restored_copies.py` has the case.

Two documented limits were met again. If the ledger goes back into a gap while the site may have gone back too, only a write-off ends the alarm. After a recovery, such a site needs one in any case.
And where every node has gone back unnoticed, a patient's first change makes a rival of the mirror, whose corrections of that patient are then dropped. That one was read from the code and not run.

Two fixes are partial. By reading, the second bug remains if `data/` is restored at the same time. The alarm of the third ends with the patient's next load.
