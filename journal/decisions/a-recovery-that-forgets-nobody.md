# A recovery that forgets nobody

*Sites no longer take the membership or the model on a hub's signature: see [approvals](approvals.md). Two histories that gave one
number to two newcomers are [joined by key](whose-ids-a-newcomer-has.md).*

## The problem

In 0.1 a recovery put back requests and the patients on each disk, and took that for everything. Runs on real processes showed four wrong answers:

- `recover --without site-3` left that site's roster empty, so erasures completed, with valid certificates, while it held the patient.
- A patient who had been erased was on no disk, so the new certificate said that nobody had held them.
- The founding model came back in place of the one that operators had switched to.
- A removed hospital could halt everyone whenever it ran, and during a halt could erase anyone.

All four have one cause. What the ledger no longer had was read as "there was none", and a site's word was taken for what only a hub's signature can show.

## Options

Weighed on paper; only the last was built.

| option | why not |
|---|---|
| Every site keeps the whole ledger, and hubs copy it back | Nothing is rewritten. But sites hold the key to pseudonyms, so it must be sealed from them; it sends every entry 40 times; and a site saves lazily, so the tail still needs a recovery of this kind. |
| No recovery: found a new federation | The smallest, and it drops acknowledged requests. |
| No `--without` | One burnt-down hospital stops every bedside prediction for good. |
| After any cold start, complete nothing until every site is heard | Closes the last window, but a bystander that is down during a restart of a lone hub would hold up all erasures. Kept for the case where the hub knows that its folder is a copy. |
| **Each thing comes back from whoever can be believed about it** | Chosen. |

## What was chosen

- **A roster is known or it is not.** It is unknown at the founding, after a halt, and when a site shows a head from a lost history. While any is unknown nothing
  completes. The founding takes the same path as a recovery, so every test runs it.
- **Sites keep their roster,** erased patients included, and the checksums of records that they lack. Holders therefore survive.
- **A holder can be added late.** That one rule replaced the handling of "strays" in ordinary sessions: a site that finds any begins a recovery session, which is a
  small machine of its own. A complete erasure that gains a holder opens again; before, the site purged in silence and the certificate stayed wrong.
- **Hubs sign the configuration,** and a hello carries it. Nobody is welcomed until all have shown theirs or a lease has passed, so a removed hospital gains nothing by speaking first.
- **Heads carry an epoch.** Evidence of a loss halts the federation once, so it can be taken from anyone, and a site that returns late disturbs nobody.
- **A halt lasts a lease,** because a site that is left out may still be serving the lost history.
- **Requests are kept as receipts,** under a key that only hubs have, so a removed hospital can give back what it took and cannot make one up. Its requests also pass
  to every member at its removal, since it may then be switched off for good.
- **Certificates prove whether a recovery lies inside them,** from the epochs in two headers.

The price: a hospital that is left out stops every erasure from completing until it, or its keys, come back.

## What the simulator says

It now admits and removes hospitals, changes the model, recovers short-handed, and has removed hospitals intrude. The old oracle excused every patient whom a rolled-back
ledger did not list, and every disk for ever once a rollback had no witness. That is gone. What is left is the rule that requests always had: a promise is released when
every copy of what it rests on is lost at once. That cannot be removed. If all disks are emptied, the federation cannot be told from a new one, and a backup that is
then put on a machine that is switched off is invisible to any protocol that does not wait for every site on every erasure.

Of the first 150,000 seeds, five failed. Four were the oracle's: three met a `complete` from the remaining window again after a second rollback, and one let go of its witness before
that site had been heard. One was real: a newcomer whose admission survived, but whose invitation and the reply to it did not, could never learn its number, and so held everyone for ever.

## What a second reader found

Someone who wrote none of this compared every changed test with the one that it replaced. No limit, timing or seed count was loosened, but the checks excused more than the guarantees do:

- After any rollback the oracle looked neither for silent losses of records nor for a status that overstates. A rollback in place also excused patients whom the site had
  attested, and an erasure could open again with no rollback at all. The chaos judge let a recovered certificate omit any holder, which is the second bug above.
- The intruder sent its false attestation along with its calls, so the hub hung up before it read them. A planted bug that lets it erase survived 10,000 seeds.
- The model of lost records let one unanswered load take effect any number of times, and a test of retirement did not check that its one checkpoint had seen the patient.

All that is tightened, and it showed two things about removed hospitals. After a rollback one may not say that it lacks records (17 seeds of 10,000); it can take no resend, so the
guarantees now say so. Worse, its requests passed to the members only *after* its removal, and a ledger that was lost in between dropped them with every disk sound.
Requests are now kept as receipts that a hub has signed, and the simulator no longer excuses that.

## Wrong guesses

- A removal used to carry the root of the hospital's roster, and a recovery that found the same root took the roster for whole. But a history
  that had lost the removal can let the hospital enrol more, and be lost in turn. One seed in 10,000 then completed an erasure without it. The root
  is gone: only a hospital's own word makes its roster known.
- I thought that passing a removed hospital's requests to the members made receipts unnecessary, and let the oracle assume it. A second reader took that assumption out, and
  seed 3503 then lost an acknowledged request with every disk sound: the removal was saved before the requests were.
- I first meant to ignore whatever a removed hospital shows. That loses a witness, and needs a second rule for a removal that is itself lost. Epochs made its evidence harmless instead.
- A halt stopped all serving, so I took the leader's version for gone. It was still in memory, and was handed out again when the halt ended, though the lost entries had fenced a patient in it.
- A head travels ahead of the pending erasure that it announces. A holder whose link broke between the two never got its copy of the request, so every welcome now repeats what is still owed.
- I took `records_missing` to be no part of this. It lived only in the ledger, so a site that had been wiped last week forgot that too.
