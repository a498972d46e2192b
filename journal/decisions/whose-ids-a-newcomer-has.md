# How can `site-4|123` keep its meaning when hospitals come and go?

**The problem.** With `--ids local`, a pseudonym hashed the hospital's number. That went wrong in both directions, on real processes.

- One hospital, two numbers. A hospital that replaced its keys came back as `site-3`, so its export had new pseudonyms. It stored its
  erased patients again, and a linked person's erasure completed while it held them.
- One number, two hospitals. A restored hub admitted a second `site-4`. When the first one's requests came back, they erased the second
  one's patients. The first was then `site-5` in the ledger and `site-4` to itself, could never vouch, and no erasure completed again.

**The options** for the second:

| | a stranger's erasure | cost |
|---|---|---|
| admit nobody while a roster is in doubt | still possible, once the absent member is removed or a disk is rolled back unnoticed | `join` waits |
| also drop restored requests for a shared number | hubs see only pseudonyms, and cannot tell which those are | |
| hash a name made from the invitation's ticket | possible: a rolled-back ledger lets one ticket be used twice | |
| **hash a name made from the newcomer's key** | impossible | a second name for each newcomer's system |

We chose the last, and keep the first because it makes a shared number rare. Only present members count as in doubt, or a removed hospital
that is gone for good would close the federation for ever. Founders keep `site-N`, so no golden digest moved. We thought that twins lost nothing,
since a newcomer's random secret already enters the names of its members. A chaos run showed otherwise: `init --twin-of` copies that secret and makes
the newcomer a founder, whose patients then fell into other shards. It now copies the name of the system too.

`site-N` is now only a name for a system, which each site works out from the records that it has verified. When two histories meet, the hub
declares what each number meant in the other. The existing rule for a name with two meanings then refuses it.

**Succession** falls out of that. The signed invitation names a removed hospital, and the newcomer's system is that hospital's. Nothing is
copied. We first meant to ask for `--succeeds` or `--new` only when inviting, but an operator who replaces keys may well invite first and
remove second. So an invitation that says neither is checked again when it is used.

**The displaced hospital** is told its new number, and its operator edits `site.toml`. Taking the number up unasked would let a hub make a
site retrain everything, since the number enters each shard's seed.

**What followed the displaced hospital** was at first dropped. We had noted that a hospital invited after it "must join anew", and took
that for an inconvenience. A reader who attacked the work got three wrong answers from it, on real processes:

- An erasure was complete, with a valid certificate, while that later hospital ran and held the patient. A request that it had taken was lost.
- A removal that followed was undone. The sites that had seen it refused the ledger for good, so no erasure completed again.
- A holder's trail named the second `site-4` for a request of the first.

The cause was one. We had freed the patients' ids from the site number, but ballots and receipts still named hospitals by it, and the
recovery discarded in silence each ballot whose numbers did not fit. The options, weighed on paper:

| | why not |
|---|---|
| halt until operators invite and remove again | needs a list of what is owed, rights that are suspended but not removed, and a second way to admit a key; sites that saw the removal still refuse the ledger |
| ballots name hospitals by key | changes every signed statement, and a ballot's electorate still has to be shown to have existed |
| **keep the other history whole, as one record** | chosen |

If any record of the other history does not fit, all of them go into one `Record::History`. Hubs, sites and auditors replay it from the
founding, where its numbers mean what they meant, and take over its admissions, removals, successions and model by key. Former members could
make such a history up, so no site follows one until its operator accepts it. Since a join now loses nothing, a site's rule became simpler:
it refuses any list that lacks a record that it has verified. The fallback that joined only the records of membership is gone.

A receipt now carries the first 4 bytes of its sender's key, and the hub renumbers it on the way back in. That covers a link's author
and a completion's holder too, and grew the recovery log's record from 96 to 112 bytes. With 8 bytes a receipt grew in memory, and
the test of how many a hub will queue for one site failed. Where two keys begin alike and the number fits neither, the sender is unknown.

**Commands.** `tamsin erase DIR 100234` went to the first site that answered. Now a command stays with one site unless it asks otherwise
(`Target::any_site`), and a local bare id needs a named hospital.

**A later reader's findings.** Both were shown on real processes.

- A `join` that was cut short after its admission, and run again with a `--succeeds` invitation, said that it had succeeded that hospital.
  The first admission stood, so it stored an erased patient again. The hub now refuses an admitted key whose new ticket promises other ids.
  Changing the admission instead would move the pseudonyms of a member that may already hold patients.
- Where ids are shared, the URI of a hospital's own numbers was resolved to `site-2`, which was then taken for a place of treatment, and a
  stranger with that shared number was erased. A declared URI now always means its system. A name such as `STM` could be either a system
  or a place, so declaring any name counts as having numbers of one's own, and such a row is refused.
