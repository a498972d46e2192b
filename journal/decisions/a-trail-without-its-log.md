# Has the ledger lost the links and charts that a trail shows?

## The problem

When [the recovery log moved beside the trail](the-log-lies-with-the-trail.md), we deleted the code that guessed a ledger from a trail, and kept a check of erasures, withdrawals and cancellations.
[An outside test](../reviews/outside-test-of-restores.md) found what that had cost. If every node is restored and only an earlier release's trails are left of the time since, nothing halted for lost links and charts.
A merge that had been undone was back, and an erasure took a stranger along. Release 58204880 had made a draft there.

Reading for relatives found more. A chart's corrected number or date of birth was lost in the same way, and so was an unmerge from FHIR, which is a chart too.
A withdrawal by a release before 58204880 was skipped altogether if it named four or more identifiers, because its line does not say where one list ends.
[A second reading](../reviews/second-reading-of-the-redesigns.md) then found the same hole for requests. A line of this release was skipped because a log had lain beside it, even if that was a mirror's log which had since been lost or zeroed.

## Which lines has the ledger lost?

| option | why not, or why |
|---|---|
| Compare each line with what the ledger says now | A repeat leaves no word in the ledger, a difference may be a later word, and three of the four releases noted only a row of pseudonyms. This was most of the deleted code. |
| Any line within ten seconds of the ledger's last mark, or after it, as for requests | A link is often the last thing in a trail, so restoring one site would halt a sound federation. This is why we had left the bug open. |
| Any line of an earlier release after the last mark | Marks do not come back in a recovery. After the loss of a hub, every link in history would be listed, although the logs had given them all back. |
| Flag such lines in the trail when it is merged | It rewrites an audit trail, and an upgrade on a full disk could not do it. |
| **Lines that no log accounts for, and that the ledger has not counted** | Chosen. |

**No log accounts for a line** if no trail with a readable log beside it has that line. That now decides for requests and cancellations too, in place of a flag that knew only `data/` and did not outlast a restart. Only the start that merges the trails can tell, so it leaves the ranges of ids as names of empty files.
Those outlast a restart, travel in a backup that is made during the halt, and are deleted once the check has passed.
An upgrade in place leaves no such note, because the stamps show that the log is as new as the trail. Only 9c4fe45 had no stamps.

**The ledger has counted a line** if its mark or its deposits reach that far. We needed no slack: since 58204880 an answer waits for one of the two, and the call goes out as soon as its line is written, ahead of either.
We first took that to hold for d5d8d780 too, and an archive of its that ends with two proposals halted. The first three releases answered ahead of the mark.
Their last line therefore also passes if the ledger has its words, or has changed one of its charts since. In a folder that may only have been moved or upgraded, loads and proposals are not checked.
A ledger without any mark used to pass everything, and our test of a lost declaration hung on that. All four releases make marks, so the exception is gone.

We first missed the trail that turns up late. By then the site has marked later lines, so the mark seems to count the lost ones. The merge now notes the first later line of any trail that lacks it, and a mark from there on does not count it.
Our first try asked whether that trail had a line from after a comparison with the ledger. A site that had only started, and marked that, slipped through.
That also describes lines which a site had lost while the ledger was sound, so those inside a marked gap are exempt.

## What the officer's word does

The federation halts, as for a lost erasure, and each restored site then says `records_missing`. That is all the alarm that loads can have, since only those which replace or backdate stays leave a line.
A feed may have written thousands of lines, so the officer sees the first of each kind, with the time from which to send them again.

| after the confirmation | why not, or why |
|---|---|
| Stay halted until the charts have been sent again | A halted ledger takes no chart, and nothing says when the last has come. |
| Only tell the officer | The first erasure before the resend takes the stranger. |
| Put the lost chart back from its line | No line tells a merge from a number, or has the traits. |
| **Make former ones of that chart's numbers and merges** | Chosen. A former number only ever leads to a draft, and the ledger already knows the state, so there is no new event. |

Release 58204880 noted a digest and the time of each chart. A chart of its that is provably unchanged is left alone, so a nightly feed does not put a whole hospital in doubt.
Any other is dated one second before the lost version, so that sending that version again counts and an older file does not.
A withdrawal with unknown lists withdraws every link that the ledger has between two of its identifiers.

A lost new link is simply missing until it is sent again. If one end has been erased by then, it is a late link like any other.

## What is left

- Under d5d8d780 a line has no time of its chart. A chart that was merely repeated in the lost time leads to drafts until it comes with a later time. So does any chart whose time was only assumed.
- A refused call at the very end of a trail looks like a lost one, and is listed after a restore, a move of the disk or an upgrade from 9c4fe45. The officer dismisses it.
- A call that the site had to send twice can reach the ledger after the mark of its line. A hub's backup from exactly between the two hides that one call. Release 58204880 had the same window.
- A time in which a site only loaded new records leaves no line, so nothing can show it.

The test has archives that each of the four releases wrote. It restores each in three ways: with the later trail in place, added, and added after the federation has gone on.
