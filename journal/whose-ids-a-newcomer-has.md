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

**Not done.** A hospital that was invited after the displaced one, in the lost history, has an approval that names other members. It is not
brought back, and must join anew.

**Commands.** `tamsin erase DIR 100234` went to the first site that answered. Now a command stays with one site unless it asks otherwise
(`Target::any_site`), and a local bare id needs a named hospital.
