# What must a halt wait for?

**The problem.** At 400 hospitals, 60M identifiers and 5.7M erasures, [a lost ledger was not back after 8 minutes](../measurements/where-the-storms-stand.md#a-lost-ledger). The aim is predictions in two minutes and requests in three.
The sites put back 210 MB of erasures, 850 MB of rosters and over 3 GB of checksums, which the code calls *seals*.

## What safety needs

| what comes back | what rests on it | must the halt wait? |
|---|---|---|
| Requests and links, and the check of each trail | No erased patient may be loaded or served, and no request may be denied. | Yes. |
| Rosters | A contribution is clean only if its site knows which of its patients are erased, and a fence is true only if every holder's slot is clean. | For each site that contributes. |
| Seals | A site's own notice that its disk has lost records, and the test of a successor's secret. | **Only for a few,** if a site that loses its disk meanwhile knows that the ledger cannot tell it. |

## Where the time went

We lost a ledger of 2M identifiers and 300,000 erasures at eight sites, with `perf` on the hub. Predictions were back after 63 s on a busy machine.

| s | what the hub did |
|---|---|
| 0 to 40 | It took back erasures, with rosters and seals between them. The leader's thread spent 12 s on the erasures, and under 2 s on the rest. |
| 40 to 49 | It gave the erasures to their holders. Three quarters of its thread's share went to looking for late holders, of which there were none. |
| 49 to 62 | **It listed every roster for the site that had just sent it.** |

The large run never got as far as the last two, so its estimate of 13 minutes was too low. The last would have taken 60M scattered reads, and 4 GB of the leader's line.

## What we changed

- **Seals follow the halt.** A site gives 1,024, and writes `SealsDue` in place of the rest, ahead of its vouch. Afterwards the leader asks six sites at a time for 8,192 each, or one while a request, a round or a welcome waits.
  So no batch queues in its memory or ahead of a client's call. The site sends each patient's present seal, so none can undo a later load. A site that is emptied, restored or rebooted before it is through has an unknown loss, as it would have had in the halt.
- **A site expects the roster that it has given back,** without the seals that it has yet to send. Its digests then match the ledger's, and a welcome lists only the erasures that it owes.
- **Returned accounts, completions and holders are judged on eight threads,** and so are the listings of what a site owes. Followers read those rows ahead too.
- The leader no longer looks up each patient of a returning roster among the erasures, for an answer that did not depend on it.
- A step of a halt takes up to three calls of rosters or eight of trails, where it took one. Nothing waits for such a step, and each costs a write.

With these, the same recovery took the hub 45 core-seconds until predictions returned, against 71. Its leading thread took 15 s in all, seals included, against 25. Each is one run on a busy machine, and we have no time from an idle one.

A second profile, of 900,000 erasures, showed what only appears once the tables outgrow their memory. The times are of the leader's thread, which took 57 s in all.

| s | what | now |
|---|---|---|
| 9.6 | It checked that a site owes what it attests, with one read of the disk for each erasure. | Those reads are side by side. |
| 5.8 | The entry that ends the halt asked of every erasure whether it had been complete. | So are these. |
| 4.9 | It looked up each returned request, although four of five were known. | So are these. The receipts of holders and askers also have no completions read ahead any more. |

## Options that we did not build

| option | why not |
|---|---|
| Let the rosters follow the halt too. | A site whose roster is unknown can be left out of the model, as today, but then nearly all would be. To contribute, it must learn which of its patients are erased, which takes its whole roster or 91 MB of pseudonyms on each line. Every new request would also have to go to every such site. And the rules for links, fences and addenda take an unknown roster to mean that requests may be missing too. |
| Send each patient's seal with the enrolment. | It saves one write of each row, but leaves all 3 GB in the halt. |
| Let all sites send their seals at once after the halt. | A site's calls keep their order, so its next request would wait for 400 hospitals' turns, and the leader would hold gigabytes. |
| Go on serving the last version during the halt. | Its lease has run out by the time an operator consents, and only the recovered ledger can say what was fenced. |
| Apply a roster's entry to a copy while it is written. | Its rows are read during the write already, and the copy must clone up to 400,000 unsaved rows. We put the gain at a fifth of that phase. |

## What it costs

The ledger has a new event, of the fourth vocabulary. For some minutes after a large recovery, a site that loses its disk cannot name the patients whom it lacks, and one that is merely rebooted says `records_missing` until an operator writes that off.
A hospital that is removed in that time never gives the rest of its seals.

## Wrong guesses

- We took the bytes for the cost. There are a tenth as many erasures as patients at the large size, but each costs the leader's thread some forty times as much as a patient.
- We first put off all of a site's seals. An outside test then removed such a hospital, and its successor could load nothing, since the ledger had no seal on which to test its secret.
- We expected the rosters' Merkle trees to matter. They took under 1% of that thread.

## What still stands in the way

**Every erasure that was ever complete is opened again,** given to its holders, listed for them and copied to the keepers, because its certificate needs entries of the new ledger. All but its last steps lie before the first prediction or the first 202.
The sets of open erasures are kept whole in memory, and are written with every save of the state. The aim needs a returned completion to stay closed until somebody asks for its proof, which changes what a certificate rests on.
