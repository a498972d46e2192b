# How can metrics show drift without showing a patient?

This page was written for the dropped version 448a45db, and its figures are of that version. The code was carried over with its tests, and the figures were not measured again.

**The problem.** If a laboratory's feed stops, every risk changes and no prediction fails. The metrics had nothing about risks or inputs.
The obvious histogram is a leak: any token may scrape, and two scrapes around one prediction differ by exactly its band and the tests that the patient has had.

| option | what still shows |
|---|---|
| A histogram that moves with each prediction | That prediction. |
| Publish once an hour | The only prediction of a quiet hour. |
| Publish after 500 predictions | A patient whose chart is scored 500 times. And the scraper's token may predict, so it can send 499 stays of its own. |
| Also count each stay once an hour | The patient among those 499: a guess of "high or low" is always right. |
| **Also add Laplace noise of scale 5 to each count** | Chosen. By calculation, that guess is right 55 times in 100. |

A prediction has no id, so a stay is known by a keyed hash of its first measured hour. That picks one of 4,096 bits, which are cleared every hour. Nothing else of the stay is kept.
A client that sends only a sliding window counts once for each start of that window.

The noise is 1.4 points of a sample. Counts cannot fall, so an empty band shows 0.5%. It protects one count in one sample. Somebody who can isolate the same patient in many samples, or who combines
the counts of many inputs, learns more. Batches do not count, since `tamsin evaluate` and studies of past stays would look like drift.

## The alerts

We trained `ridge` on 70% of one hospital system's PhysioNet 2019 stays, and filled simulated beds with the other 4,849. Each cell is the share of 300 days on which the alert would fire,
comparing that day with the 13 before it, noise included. The measure is the share of risks that would have to change their band.

| beds | limit | nothing changed | no laboratory results | temperatures 1 °C higher | pulses 20 higher | hours 72 too late |
|---|---|---|---|---|---|---|
| 21 | 0.10 | 54% | 88% | 92% | 62% | 100% |
| 21 | **0.25** | 1% | 13% | 23% | 2% | 100% |
| 50 | 0.10 | 19% | 86% | 95% | 30% | 100% |
| 50 | **0.17** | 0.3% | 31% | 54% | 1% | 100% |
| 200 | **0.10** | 0% | 95% | 99% | 3% | 100% |
| 200 | 0.20 | 0% | 0.3% | 6% | 0% | 100% |

Our first guess was a fixed limit of 0.2, which at 200 beds misses nearly everything. A day at 21 beds has 500 hours but only some 30 patients, so 0.1 would fire every other day.
The limit is therefore 5.5 over the root of the day's count, and at least 0.1.

We had also expected the risks to reveal a dead feed. They barely do: without any laboratory result the mean risk goes from 2.13% to 1.97%. So missing inputs have an alert of their own.
Common results are absent from about 55% of eight-hour windows, which a dead feed takes to 100%. A rise of 0.2 fired falsely on 4% of days at 21 beds, and the chosen 0.3 on none.
Rare results such as lactate, which 84% of windows lack anyway, cannot raise it by themselves. A wrong scale of one vital sign mostly goes unnoticed.

## What it costs

At most 4,096 predictions an hour take the lock. Every other costs one hash of 224 bytes and one read, and writes nothing that another core reads.
Timed alone, as the best of 200 rounds, such a call takes 73 ns for a stay of 24 hours and 95 ns for one of 1,000. One that counts takes 0.4 and 12 µs.
A whole prediction [costs 70 µs](../measurements/the-cost-of-a-prediction.md), so we did not look for the difference through HTTP.

## Expiry and the dashboard

The expiry metric leaves out the certificate that a node renews by itself, or a short `certificate_lifetime` would alert for ever. A certificate that cannot be read counts as expired.
`x509-parser` would have added 13 crates for one date, so the date is read with `der`, which was there already.

A test asks a real Prometheus each of the dashboard's queries, and demands a finite answer, since a mistyped metric gives an empty one and no error. No Grafana was at hand, so nobody has seen the panels drawn.
