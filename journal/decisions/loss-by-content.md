# Judging lost records by their content

## The problem

`records_missing` went by shape: a request with enough rows, whose stays began at the right hours, counted as the
resend. Two runs on real processes showed it false while acknowledged data was gone.

- After a restore, an export from before a correction had the right shape. It stored nothing, and cleared the flag.
- Rows that came while the flag was up were never noted in the ledger. A backup from before them then passed for whole.

The hard part is that a resend is rarely equal to what was lost. The stay has gone on, so the site must recognise the
lost rows *inside* a larger set, from a few bytes that tell a hub nothing.

## Options

Weighed on paper; only the last was built.

| option | why not |
|---|---|
| A digest for each row | Exact, but 12M digests at each hub, and their number is the length of the stay. |
| Clear only on an equal digest | Never wrong, but never clears for a patient who is still in the ward. |
| A set-reconciliation sketch | Its size must exceed the difference, and the live feed has no bound. |
| Each stay's hours, listed | Grows with the stays and gaps, and shows their number. |
| **An XOR of row hashes, with a hint of where the set ends** | Chosen. |

## What was chosen

A checksum is the XOR of the rows' keyed hashes, their count, and a 64-bit Bloom filter of the hours at which the set
begins and ends. To look for it, the site cuts the patient's rows where the filter says, or between all of them if there
are at most 88, and solves for the pieces that add up to it by Gaussian elimination. The filter only steers: a
wrong hint fails to find the rows, and only a 128-bit match, by chance once in 2^40, says that they are there.

A holding has the checksum of what is held, and up to three of what was lost. Every load that changes anything writes
one, so rows that come during a loss are protected like any others. A fourth loss is added to the third, which works if
they share no row and otherwise waits for an operator. A seal takes 51 bytes in an entry (it took about 24), and 28 more
for each loss. Hubs learn when a pseudonym's records change, as before, and now also that some are missing.

The rule is `protocol/src/holding/`. Its property tests set it against a model that remembers every acknowledged row.

## Wrong guesses

- *A higher revision has all that a lower one has.* Not so: a disk can write two loads that the ledger never takes, be
  backed up and wiped, and come back ahead of a load that was acknowledged meanwhile. A holding now names the process
  that made it, and the revision that it began from.
- *A lost row's correction can count as that row.* It looks exactly like an old export. So the site keeps the flag up,
  and an operator writes the loss off. Only corrections of rows that the site does hold are followed.

## The scrub

Rot was found only by a read, and most records are never read again. The site now reads one segment at a time past the
page cache, through the same path as any read, so the mirror, the retraining and the report need nothing new. It takes
no lock that a purge needs. A missing folder is an error and not damage, since damaged frames are wiped and the disk may
only be unmounted.

## Checks

Each old fault is a planted bug: `loss-judged-by-shape` and `loads-unnoted-while-missing`. The property test finds
both. So did one 30-second run of `tamsin chaos` each, with four sites, one hub and only the faults that lose records; the
same run without a bug broke no promise (32-core VM, busy with other work). What the scrub costs an erasure has not
been measured.
