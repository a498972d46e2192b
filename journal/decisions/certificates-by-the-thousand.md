# How can a storm's 5,000 certificates be fetched and verified in seconds?

`tamsin erase --certificates` took 59 to 82 s for a storm, and `tamsin verify` 9.5 s. Each certificate was fetched by itself, and so
waited for a ledger write of its own. Verifying used one thread, and built two trees of JSON for each file in order to show that the signature covers all of it.

| 40 sites, 3 hubs, 410 MB of certificates | before | after | target |
|---|---|---|---|
| fetching, on an idle machine with 32 cores, s | | 2.00; 2.00; 2.13 | 5 |
| verifying, s | | 0.36; 0.35; 0.35 | 1 |
| fetching, at a load of about 200, s | 132 | 12.9 | |
| verifying, s | 23.7 | 5.4 | |
| the Python client at that load, s | 222, from a sample of 50 | 13.2 | |

## Fetching

| option | result |
|---|---|
| 32 connections, each asking for one certificate | 9 to 11.5 s on a busy machine, and Python would pay for 5,000 requests |
| **one request for 32 certificates, and four requests at once** | the table above |
| a new query, in which the hub sends the shared evidence once | not built, since it changes the protocol and most evidence is each patient's own roster proofs |

The reply is a JSON text sequence (RFC 7464), so a client cuts it at one byte and has each file exactly as the site wrote it. The site still checks and signs each
certificate alone, and the audit trail has an event for each.

A site awaits at most 32 pieces of evidence for such requests, because erasures share that link. **Fetching still costs erasures something on a busy machine:**
at the fetching site, the median of seven erasures of unknown ids was 83 ms before, 121 during and 60 after. We did not measure that on an idle machine or a regional link.

The site spends about 12 core-seconds on a storm's certificates, and the hub's one prover thread 2.2, both at high load. That thread is the likely next limit.

## Verifying

Files are now checked on all cores, and reported in the order given. A file that has exactly the bytes that a site writes for its parsed value needs no trees;
any other file is compared as before. We did not time the two changes apart. The processor time is now 7.4 s at high load, so most of the gain is from the cores,
and a machine with four will need about two seconds.
