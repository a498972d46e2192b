# How can a quota bound a hostile hospital, and never an honest one?

## The problem

One hospital sent a month's national opt-outs, 1.3 million requests. They were accepted. The hospital then dropped out of everyone's model, while its status showed no trouble.

Requests, loads and contributions shared one daily quota of 256 MiB, and only requests could use its last quarter. The requests took 80% of it, so the leader took no further contribution. The erasures of the hospital's own patients
could not wait, and so its slot was emptied. A refused call gets a 503, but an offer gets no reply, so the site was never told.

Adding up the other honest work of a national network showed that the size was wrong too:

| work of one site | charged | days of the old quota |
|---|---|---|
| a first list of 4M requests, for persons with three identifiers | about 2.3 GB | 9 |
| a first load of 2.5M patients | about 0.5 GB | 2 |
| linking 60M identifiers in threes, which is 60M pairs | about 13 GB | 50 |
| a feed that never rests, at four contributions a second | 0.4 to 0.7 GB each day | 2 each day |

These figures are arithmetic on the sizes of the events, and were not measured at that scale. We had not expected the last row: a busy hospital would have met the quota with no list at all.

## Options

| option | why not, or why |
|---|---|
| Raise the daily quota to 16 GiB. | A hostile hospital could add 6 TB a year. One kind of work would still starve another. |
| Charge nothing for requests, or only for unknown identifiers. | Nearly all of an honest registry's identifiers are unknown, and so are a flood's. Hubs cannot tell them apart. |
| Have the hospitals approve each burst. | It is the tightest bound. But the first list would then fail by default, which is the fault that we set out to remove. |
| A fixed allowance for the life of the federation, counted in the ledger. | Ten years of ordinary requests would use it up, and the next month of 1.3M would be refused. |
| **A daily quota for each kind of work, and one reserve that is earned back over a year.** | Chosen. Honest work is a small steady rate with rare large bursts, and two buckets have that shape. |

Contributions that only bring new records may use half of their quota and none of the reserve. A steady feed therefore slows to about one contribution in 0.7 s, and never takes what an erasure's offer needs.

The report comes from the one function that refuses, so a new kind of charge cannot forget it. The leader tells the site in the next write and in every welcome, and shows it to all hospitals.
A quota counts as used up until the refused work is affordable, and for a minute more. Without that minute, a site that retries small calls would look well between any two of them.

## What it costs

A hostile hospital could add 0.5 GiB a day before. It can now add 24 GiB at once, and 1.3 GiB on each later day. No smaller reserve lets one index link a nation, so a small federation should lower `site_reserve_mib`.

The accounts still live in the leader's memory, and a takeover fills them again. Keeping them in the ledger would close that, but would make them depend on the hubs' wall clocks. No site can cause a takeover, and
every hospital now sees who has run out.
