# A list says whom it found

**The problem.** Two scripts showed it on real processes. A registry's list in groups of digits (`943 476 5919`) was reviewed as "3 would be erased", exited with 0, and erased nobody. And a list of those who had *not* opted out erased 950 of a hospital's 1,000 patients for good, also with 0.
Both have one cause. A registry's list was compared only with the last list, and never with the hospitals. Earlier fixes each taught the reader one more bad file (row numbers, trailers, rewritten numbers), and no reader can know that a well-formed id is the wrong one.

**The rule.** Count what the list finds, in one place, for every door (`crates/office/src/reach.rs`). A preview, a draft, a registry's dry run and its real run all give the same `reach`.

## A list that matches nobody

| option | verdict |
|---|---|
| Rewrite the ids until they match | That erases on a guess: `12345` may be another patient than `012345`. |
| Refuse the list | A hospital may rightly follow a registry before it loads anybody, and the list then keeps those patients out. A refusal would let them in. |
| Call a list trouble if none of its *new* ids is held | Most of a national list is held by nobody, so a quiet week would be a false alarm. |
| **Take it, and call it trouble if no id of the whole list is or was held** | Built. The search of the older ids stops at the first 50,000 that have a match. |

"Was held" is the ledger's word, so the alarm does not return once all the matches are erased, and it does return when the same bad file is sent again. The trouble is an event in the audit trail, and so outlives a lost disk.
It would never end for a list that is right, so `allow_unmatched` says that somebody has checked. That is an answer to an alarm, and the default is the alarm.

**The cause is tested, and not guessed from the file's looks.** The site tries the first 1,000 ids without their separators, with and without zeros, in other capitals and in each common system, and names what most of them match under. These tries erase nothing, and the trail records any that match.
We do not try another hospital's numbering, nor a single id: where numbers are dense, such a match is a stranger, and the hint would lead an officer to erase him.

## A list of much of a hospital

| option | verdict |
|---|---|
| Rely on the limit for a second person | It is off by default, and counts ids. A national list is over any limit, and mostly finds nobody. |
| Count at the asking site alone | The patients may all be at another hospital. |
| Judge each part of 50,000 | 600 patients in two parts of 300 would pass. |
| A flag such as `--force` | It gets written into the nightly job once, and covers every later file. |
| **Sum the charts at each hospital over the whole list, and let only a review that showed that share pass it** | Built. |

The review's text carries each large share that it showed. A fingerprint of the ids would not do: a list can be reviewed while a hospital is empty, and sent after its first load. A share may grow by five points meanwhile, or any admission would void a review.
The same text carries "this needs a second person", so a button that says *Send for approval* never erases at once. The limit on the age of stays had that very fault, and now uses the same text.

**A hole in the first design.** Patients who wait in a draft count as listed. So the second night's wrong file had only a few new patients, who were no large share and would have been erased. Asking for the whole draft again each night would have added millions of ids to the trail.
Instead, new patients wait too while the list still has over 500 of the doubted ones.

**What it gives away.** A preview never said which hospital holds a patient, and a share of one would. So another hospital is named only for ten patients or more, and the rest is one bound in whole percent, which is 1% for any hospital of real size.
Somebody who pads a list with ten known patients can still learn it. That leaves every id in the trail, and the same role could erase the patient and read the certificate.

**What is left.** A list of which only some ids are damaged matches somebody, and is no trouble. Its review shows how few are held. Lists that each stay under the bound are not added up.

## Whose request a link's draft is

An approved draft was recorded as asked for by the link's sender, with no case. The export then named a feed as the requester. One field had two jobs: the first of two persons, and the asker.
Our first fix put the asker in that field and in the ledger. An old test then showed that an officer could approve a chain of her own drafts past her limit, since the ledger no longer named her.
The trail now has both. The limit still goes by the first, and statuses, exports and searches by the second. Earlier trails lack the new field, and replay as they did.

**The tests.** `tests/test_misleading_lists.py` and `tests/test_console_drafts.py`, through the command, Python and a browser.
