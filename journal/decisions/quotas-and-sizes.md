# Quotas, and nothing too large

## The problem

A removed hospital wrote 1.4 GB into the ledger in 14 s, as attestations for a patient whom nobody had asked to erase, and other sites' requests timed out behind them. A member could have done
the same with requests, enrolments or manifests. And limits were counted in items, so honest messages could be too large: at 1,500 slices a storm's attestation passed 16 MiB and was sent
again for ever, and a version of 60 sites at 16,384 shards would have passed the 32 MiB of an entry.

## What was chosen

| | rule | instead of |
|---|---|---|
| attestations | Only of what the site owes, once. Batches of 1 MiB. | A rate limit, which a removed hospital would still get to use. |
| lists of checkpoints | The signature covers a digest, so a list over 512 KiB, or over quota, is left out. | A lower limit on slices; or making erasures wait for room, which at 5,000 slices would take days. |
| manifests | Events of their own, in as many entries as they need, before the version. | Including fewer sites in a version, which would shrink the model after each takeover. |
| all that a site causes | 256 MiB a day, a patient counting for what a hub keeps of one. Loads stop at three quarters. | A share of each entry alone: fair, but it fills a hub as fast. |
| an entry | Manifests, attestations and calls get 2 MiB each, and sites take turns within each. | One budget, which attestations used first. |
| the leader's time | One write answers 64 surveys at most, and a site that says hello again and again waits for its welcomes. | Counting a question by its own three bytes, which let one site have a thousand answered between two writes. |
| a hub's queues | Bounded in bytes for each link or site: unread messages, calls, held queries, proofs, unsent replies. | Bounds in items for all sites together, which one site could use up. |

The quota is 37 times the 45,000 requests a day that the whole network is designed for. It lives in the leader's memory, so a takeover refills it; no site can cause one.

## What it does not do

A member can still ask to erase any patient, and can invite accomplices, each with a quota. Both are powers of membership.
