# How does a ward keep a stay through a crash, and then forget it?

To use Tamsin at the bedside, a hospital had to follow its own HL7 v2 feed, keep every stay, and resend it for each risk. `tamsin ward` does that.
It must acknowledge only what is on disk, undo any result on request, leave nothing of a stay after discharge, and hold 2,000 beds at 500 messages a second in 200 MB.
This design comes from 448a45db, a version that was never released. Only the chosen design was built. The other options' figures are arithmetic.

## On disk

| option | for | against |
|---|---|---|
| SQLite, as the audit trail uses | One sync for many messages | Deleted rows stay in its log and free pages, so each discharge needs a checkpoint, and trust in `secure_delete`. |
| One log for all patients | The same | Forgetting one patient rewrites everybody. |
| **A file for each patient, only appended to** | Forgetting is an unlink and an overwrite. Rot costs one record of one patient. | One sync for each message, and a merge spans two files. |

An MLLP sender waits for each acknowledgement, so one connection gains nothing from a shared sync anyway. Several connections sync side by side.

## In memory

At that load a bed reports every four seconds. Seven values for 72 hours at 32 bytes are 14 MB a bed, or 29 GB, and even the digests that recognise repeats would take 1.5 GB.
The model sees only each hour's last value, which is about 35 MB in all. But if that value is deleted the one before must come back, and a corrected admission moves every hour's bounds.

- Keeping the last few values of each hour is wrong after enough deletions, and after any move of the bounds.
- Ordering a result's versions by MSH-7 needs no digests. But a deletion and a new entry in one minute tie, and some engines stamp a resent message afresh.
- **Chosen: the file is the truth, and memory is a cache of it.** A message that only adds results is applied in memory, where a repeat is harmless. Any other has the file read again, skipping repeats.

The cost is that a transfer or a correction reads the patient's whole file under the ward's one lock. That was not measured for a stay of days at a message every four seconds, and is the first place to look for slow acknowledgements.

## The parser

`hl7-parser` reads fields, escapes and times. Its source showed traps, so it is not given whole messages: it stops without an error at a blank line, which would acknowledge results and drop them.
Its decoder of escapes also counts characters as bytes, and it drops an offset such as `+01`. Published output of a real monitor showed a time that HL7 forbids, with milliseconds and no point, which is now read.

A message with one bad result is saved without it and answered `AE`. Refusing all of it would lose a lactate for the unit of a temperature beside it.

## Wrong guesses

Reading the first version again found three, and each became a test that failed.

- Five minutes of slack for clocks seemed kind to monitors that name only a bed. It gave the last patient's repeated blood pressure to the next one.
- After a merge both visits stayed open, lest the clean-up of a duplicate hide a patient. Then a discharge under one number left the other on the page for two weeks. Now only a cancellation names one of them.
- The last version of a result seemed always to be the one that counts. Alarm limits such as `60~120`, under the same code in the same message, took the pulse back.

## What that version lacked

[Whose result is it?](whose-result-is-it.md) and [erasure at the bedside](erasure-at-the-bedside.md) have pages of their own.

**A stopped feed looked like a quiet ward.** The page had a notice after 15 minutes, but nobody was told, and low risks stayed low for eight hours. A discharge also counted as a sign of life.

| option | verdict |
|---|---|
| Any message shows that the feed is alive | Admissions come from another system than results, and would hide that those have stopped. |
| Learn each sender's rhythm | A laboratory is quiet at night. Nobody could say beforehand when the alarm would ring. |
| **A limit on the time between results, and further limits for senders that the operator names** | Chosen. While one is broken, low risks are withdrawn. High ones stay, since hiding them helps nobody. |

**An older copy of the folder went unnoticed.** The ward now writes the time into a file every second. If the kernel says that the file changed later than that, it was copied.
A snapshot of the whole disk passes that test, so a start after 15 minutes or more warns too. A younger snapshot is still missed. A witness in memory, as nodes have, would catch it, but not after a reboot.

**Nobody recorded who looked.** The site's audit trail was the obvious place. But the page must work while the site is down, and the trail keeps every line for good, in the ledger if there is no mirror.
So the ward has a record of its own. A page asks 9,000 times an hour, so each person and patient are written once an hour. If the record cannot be written, the page is shown all the same, with an alarm.

**Sign-in** is the console's code, with a `Portal` that says which roles may enter and where sign-ins are recorded. Sharing the site's sessions would have signed every nurse out at each restart of the site.

## Measured

The aim is 2,000 beds and 500 messages a second in 200 MB, with a result on the page within a second at p99. **This version has not been measured at that size.** `tamsin-lab ward --storm 1000` does it.

There is one run at a tenth of the beds, with a release build of da3ed6b9, on a 32-core machine whose load from other work was above 80. Every risk was the site's for the same hours, also after the ward was killed.

    tamsin-lab ward --beds 200 --hours 24 --rate 100 --duration 15s --storm 300

| peak memory | acknowledged: median, p99 | on the page: median, p99 | restart until all are scored |
|---|---|---|---|
| 47 MB | 3 and 34 ms | 215 and 415 ms | 0.75 s |

The page asks every 400 ms, which is nearly all of its wait. 448a45db's own journal gives 97 MB and 465 ms at full size, on an idle machine and without a storm.
That version did not check visits, ask for erasures or record looks, so those figures are only a hint.
