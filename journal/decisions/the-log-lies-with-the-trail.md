# The recovery log lies with the audit trail

## The problem

After every node was restored from a backup, an erased patient could be served, a stranger erased, a removal undone, and records lost with no alarm. Ten scripts showed that, and some thirty pages of this journal are about earlier bugs of the same kind.

They had one cause. The runbook kept `data/office/`, since nothing can recompute an audit trail, and rolled back the rest of `data/`. That included `recovery-log/`, with the keepers' copies, the ledger's head and the membership.
So the only thing that remembered the lost day was the one thing that had not been designed to. A trail notes a call before the ledger hears of it, has no order across hospitals, and lacks the hubs' verdicts. About 1,500 lines guessed a ledger from it, and each fix of a guess bred the next bug.

The ordinary recovery had none of those faults. It only lacked its input.

## Where the log should lie

| option | for | against |
|---|---|---|
| Leave it where it is, and have the runbook keep it | No code. By hand, that passed 21 of 23 restore scripts. | Every operator who follows the earlier runbook, or whose own job copies `office/`, is unsafe and is not told. The mirror still lacks it. |
| Move it into `office/` | One copy. | A trail that is put back by hand then takes the log back with it. `confirmed` has checksums of records and must stay out of lasting backups, so the log would be split anyway. |
| Hard links from `office/` | No further write. | The earlier runbook unpacks `data/` without `office/`, and `tar` fails on a link whose target it has left out. A mirror is another file system. |
| Make the `.spare` files the copy in `office/` | No further write. | A spare must be current or absent, because bad blocks are read from it. After a restore the copy in `office/` is newer than its original, which is the whole point. |
| **A twin in each `office/`** | Either side can go back, or be lost. Every way of keeping a trail keeps the log. | One more write of each file, and two with a mirror. |

We took the last. The twins are synced on a second thread while the log and its spare are synced, so a request waits for no further sync in turn. We have not measured that on a quiet machine.
A twin that fails holds nothing up, and catches up at a later sync.

## Several logs

A restore may bring any number of logs. Our first idea was to take the one with the newest head. That is wrong: restore everything without one trail, go on until the new history is longer, and then find that trail. Its head is the smaller, and only it shows the loss.
Our second was to promote the newest head and show the others beside it. But the site's own head also says how old its records and checksums are, and a newer one would have hidden a loss of records from a site that was left out of a recovery.

So **the site's own head never changes by a restore.** Its hello shows the head and the configuration of every added log, and the hub weighs each as it weighs the witness's. Notes and copies are sets, and are merged by union.
The hub says whether it lacks any of those heads. Only then does the site give its copies back, so restoring one site costs the leader nothing. An added log is deleted once the site's own has all of it and the ledger has been shown its head.
A full disk has no room for the merge, so such logs are read where they lie.

We first meant to doubt the roster of a site with a lacking added head, as for its own. That would have raised `records_missing` at every site that is given a backup from before an earlier recovery.

## Consent

With the logs kept, a restore of every node halts the federation, and a halt waits for `tamsin recover`. We first left it so. But the last release went on by itself after such a restore, and a dozen tests that follow its runbook would have waited for ever, as would an operator's script.
Consent exists so that a hub cannot go back unnoticed. A site that an operator has put back to a head which the ledger has would have accepted that ledger in silence before. So if only its added logs show the loss, that counts as consent. A site whose own head or witness shows it still waits for its operator.

## What is left of the trail

Backups of earlier releases have a trail and no log. The trail no longer writes to the ledger even then. The site asks whether the ledger has each erasure, withdrawal and cancellation, and the federation halts until an officer has confirmed those that it lacks.

- **The check is a state of the site's rules.** It passes only on the ledger's answers. The old comparison was a task that let the site serve when it failed.
- **The site withholds its vouch.** We first designed a new condition for the end of a halt, and it needed its own way out for a site that dies. Without a vouch the halt simply waits for that site, and `--without` works as ever.
  Nothing is listed or done again until every hospital has given back its copies, since those have the first times.
- **An ordinary start asks nothing.** Asking about four million requests would take about 500 round trips. A passed check is saved beside the site's own log, and counts only while that folder has its stamp. From then on the log has a receipt for whatever the trail gains.
- **A trail that has passed, and has its log beside it, need not be read again.** We first failed the check of every emptied site whose mirror's trail was locked, and an earlier test rightly expects that site to serve. So the twins note a passed check too.
- **A line that was written ahead of its call proves little.** Such requests and cancellations count only after a restore, only if no log covers them, and only past the ledger's last mark of that trail. An officer may dismiss them. Otherwise a call that a crash had cut off would halt the federation.

## What it costs

- A trail's word cannot be verified, so any member can now halt the federation. The vouchers that we deleted covered only erasures, and only those of one release. One that is left out cannot halt the same leader again, and can be removed.
- Without a log, the links and charts since the backup were lost without being named, [until we fixed that](a-trail-without-its-log.md), and a confirmed erasure has new times for all but its acceptance.
- Each restored site says `records_missing`, even if nothing was loaded since the backup. It cannot know.

## Tests that changed

`test_refused_link_calls.py` and most of `test_lost_requests.py` and `test_restored_trails.py` demanded drafts and notices for what the ledger had lost. Their histories are now rows of one test, which demands that every preview and status is the same after the restore as before.
`resent_restoration_erases_a_stranger…` now demands that nothing needs sending again. `restart_during_the_comparison…` raced a restart against a stamp, and now pauses the other hospitals to force that order.
`test_restored_copies.py` judges how the records of two histories are joined when nobody notices the loss. A mirror's log now exposes it, so those tests take that log away.
An outside script waited for a registry to ask for its list again after a restore. No request is lost any more, so we ran a copy without that wait.
