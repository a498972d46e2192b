# How does a site tell an old record from a correction?

**The problem.** Both are the same key with other values. At 6881317d that showed in three ways. A stay that was removed through `/v1/stays` came back with the next night's table.
A retraction that was [loaded before its full export](../bugs/older_export_revives_retracted_stay.md) was forgotten. And an older file of labels put the older labels back.

**The rule.** A load may state as of when its source knew the records, and an older one never replaces a newer one. A removal is a change like any other, so it has a time too.
The times lie in the frame's notes, which neither the fingerprint nor training reads.

| question | options | choice |
|---|---|---|
| Where does a table state its time? | A column, the file's modification time, or a parameter. | A parameter. One extraction has one time, and copying a file changes its modification time. |
| One time for a stay, or one for each hour? | With one for a stay, a feed that has sent hour 5 at noon shuts out a late message about hour 1 from 11:00. | A table dates its hours, and a whole stay dates all hours, absent ones too. In 4,096 random series, dated loads give the same records in any order. |
| What is a FHIR export's time? | The latest `meta.lastUpdated`, or the manifest's `transactionTime`. | The manifest's. The other is only a lower bound: a newer export from which the latest resource was deleted would look older. |
| What does a table without a time do? | Nothing, to a dated stay; or everything, as before. | It corrects as before, since the interface promises that, except where a whole stay has removed or corrected something. |
| What is the time of a change that states none? | Unknown, or its arrival. | Its arrival, which is the latest that it can be. With "unknown", no table could ever change it again. |
| Do the times belong in the ledger's checksum? | A restored backup would then be caught even if it had lost only a time. | No. A resend has a later time, so it would never end `records_missing`, and each nightly load would write every patient to the ledger. |

**Labels.** A file of labels has no time, and the manifest's does not cover it: tonight's export can be loaded with last week's labels. We had called that a limit without a fix.
To refuse every change would refuse the daily case, in which a patient has become septic. To let each hour's label change only once would refuse an onset that is moved later.
So the site remembers the onsets that it has replaced, and undated labels cannot return to one. A diagnosis that is truly taken back looks the same, and needs `--as-of`.

**A retraction that comes first.** The increment has no value to take back, and may not even say of which hour. So the command withdraws one hour as a marker, the site notes the stay as removed, and only a series that shows a retraction may fill it.
We considered sending the retracted Observation's own value as an earlier version. An increment alone could then have removed a stored value, in whose place the hour's earlier reading belongs.

That marker was too weak, which showed only without manifests. A stay with any other value left no marker, so Tuesday's export followed by Monday's stored what Tuesday had retracted.
And any retraction passed for the one that was noted. Both were seen to fail in `tests/test_older_records.py`.

| option | why not, or why |
|---|---|
| Count the retractions | An increment with one and an older export with another have the same count. |
| Date the export by its latest `meta.lastUpdated` | That field is optional, and is only a lower bound. |
| Mark the retracted Observation's cell | A retraction may have lost its time and its code. |
| A new column of ids in the table of whole stays | Every reader and writer of tables would carry it for one sender. |
| **One empty row for each retraction, whose hour is 2³¹ plus 31 bits of the id's hash** | It needs no new format. The site keeps the numbers, and takes no new value from a stay that lacks one and is not newer. |

The site keeps a number only if the series lacked the value, since otherwise the count of versions protects the cell. So a server that forgets old retractions forces `--fhir-replace` only in that case.

**Cost.** A table with a later time rewrites its patients' frames even if no value changes, though nothing is trained or told to the ledger. Sending 400,000 rows again took 1.8 s with a time and 2.2 s without over HTTP,
2.9 and 2.2 s from the command line, and 2.9 and 2.8 s from Python. Those are single runs of a test build on a busy machine, so they rule out only a large cost.

**What is left.** Without a time, an old value or label that the site has never seen passes for a correction.
A site that loses a patient's frame loses its removals and times with it. It reports the lost removals as missing records, but not the lost times.
