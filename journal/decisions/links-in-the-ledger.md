# Links in the ledger

**Overturned in part** by [Whom does an erasure erase?](whom-an-erasure-erases.md). A link no longer opens a request by itself, a draft is of
one link and not of one identifier, and positions have replaced revisions.

**The problem.** A patient was `100234` at one hospital and `B-77120` at another. Erasing the first left the records of the second,
under a valid certificate. Something has to know that they are one person, and it has to know while the second hospital is offline.
None of the options below was timed against another: they were chosen by what they get wrong.

## Who follows the links

| option | why not |
|---|---|
| One pseudonym for the person, from a shared index | A link made later would move records between shards, and change the model's bits. |
| Each site keeps its own links, and asks for more when it hears of an erasure | The link may be at the hospital that is down, so `complete` would wait for every site, or be false. |
| **Links are ledger entries, and the leader follows them once** | Chosen. Hubs learn which pseudonyms are one person, as they already learnt which hospitals hold a shared id. |

The ledger's order settles every race. A link is either before the erasure, which then follows it, or after it, and is then *late*.
A late link opens a request of its own if its sender may erase. Otherwise it is a draft, and the draft is not stored anywhere: it *is*
a late link with one end not erased. So it survives whatever links survive.

Two answers to a *repeated* late link were wrong, because a repetition wrote nothing. Its reply lacked the request that the first had
opened; that is now read from the ledger. And a second hospital was told of a draft that it did not list; its first repetition is now
written, and files the draft there too. Moving the draft instead would have had two nightly feeds take it from each other. A recovery
may bring it back only to the last sender, until the others send the link again.

## One erasure for each identifier

The first design had one erasure for a request, with a list of identifiers. It failed on paper: a late link, or a recovery, makes two
requests share an identifier, and the second must wait for holders that belong to the first. So each identifier keeps its own erasure,
holders and attestations, as before, and one new rule joins them: an `Event::Person` lists identifiers, and none is complete until
all are done. Sites and the engine did not change. Lists and webhooks leave out the identifiers that nobody asked for, since an officer
who erased one patient should not find six requests.

The person is written down, and not derived from the links at each step, so that a certificate can prove it with one fact.

## Pairs, not sets

A union-find cannot withdraw a link. A list is stored as all its pairs, so withdrawing any two of them means something, and the reply
says if others still join them. The price is a bound on the person, 64 identifiers, which we wanted anyway. It counts erased
identifiers too. Otherwise a placeholder such as `UNKNOWN`, once erased, would erase everyone who is linked to it, one late link at a time.

## After a lost ledger

Links get the same receipts as requests, and come back the same way. Three things are new.

- **A stale copy could erase a stranger,** for good. So a withdrawal is kept as a tombstone, the later revision wins, and every site
  keeps every withdrawal. A link itself goes only to its sender and to the holders of its ends, because sites hold the pseudonym key and
  could read whom it joins.
- **Links are not followed during a halt,** since the next site may bring a withdrawal. A restored request or link only marks its
  erasures as unresolved, which keeps them from completing. The leader resolves them afterwards, with the same event as always.
- **A site that was left out may bring a link to somebody who was erased meanwhile.** That erasure cannot have completed, because the
  site's roster was unknown. It gains the identifier, and its completion waits for that one too. At first it also stepped back
  from `fenced` to `accepted`, which the chaos test caught as a broken promise in one run of 13.

## What the simulator found

Nothing in the protocol, in 30,000 seeds with links; [planted bugs](../measurements/what-catches-each-planted-bug.md#links) show that it could have. Its
one failure was its own: it judged a removed hospital's lost records before the scrub that it had scheduled.

It shared one wrong guess with the code. We let a request follow every link, late ones too, so approving one draft also erased every
other draft of that person, unseen. Writing the chaos judge from the promises showed it. A late link is now followed only to its erased end.

**It missed one,** which a second reader found. Approving a draft followed every link that was not withdrawn: into the erased person,
and out again through their *other* drafts, whose ends were erased with no approval. The oracle had the same idea of a person as the
code. Now a late link is followed only to its erased end, and the stricter oracle fails 1,804 of 10,000 seeds with the old rule.

A later change shifted the timing of its seeds, and one of them then showed an older bug. A site wrote records before it had saved the
head that enrolled them. If it crashed there and the ledger was restored, it had no lost head to show, and an erasure could complete
without it. Doubting every roster after a restore cured that, but stopped sites from serving in 59 of 20,000 seeds. A load now waits for
the head to be saved, which costs it one more sync. That cost has not been measured.

## What links cost a storm

The aim was 20% at most, with three patients in ten linked. These are the storm's p99 in ms, in alternating runs on a 32-core AMD EPYC
that ran nothing else, with 40 hospitals, 3 hubs and 12M records. `--shared 0.3` has the same people at the same hospitals under one id.

| design | `--shared 0.3` | `--linked 0.3` | medians |
|---|---|---|---|
| each holder is sent the whole person's receipts (b819158) | 567, 583, 548, 604 | 805, 793, 661, 669 | +27% |
| only its own request (78d2e67) | 588, 548, 567, 562, 537 | 758, 692, 681, 670, 675 | +21% |
| and the leader walks the links fewer times (the next change to the protocol) | 570, 621, 539, 563, 579 | 695, 672, 718, 643, 678 | **+19%** |

That meets the aim with no margin: single pairs range from +8% to +33%, and the last step is within the noise. Over half of what is left
comes before the acknowledgement, where the leader has about twice as many identifiers to accept. The second design has a price. If
the ledger is lost together with the sites that sent the request and the links, an identifier that nobody holds may be forgotten, as
a request for it alone would be.

The unlinked storm has become slower too: 454, 497, 565 and 508 ms at 1739822, alternating with the first row. Its acknowledgement
grew by about as much, and now waits for the audit trail; we have not shown that to be the cause.
