# When should a risk carry a warning?

**Problem.** A heart rate of -5, a one-month-old and the last hour of a long stay each got a risk like any other. One unreadable cell refused a whole batch, and one
unknown unit cost a CDS card its risk.

**One place.** Readers keep an unreadable measurement as a marker, and `records/src/screening.rs` takes out markers and impossible values before any model sees the stay.
Each value is judged alone, so a batch and a single prediction leave out the same ones and keep the same bits. The limits are physiological and wide. Limits fitted
on the training patients would describe the population better, but nothing learned from patients may outlive their erasure, and the extremes are what a sepsis model must see.

**False alarms,** on the 30,309 real stays, through a running site:

| rule | stays warned |
|---|---|
| an impossible value (22 of the 25 are `FiO2`) | 0.08% |
| under 18 | 0.07% |
| no measurement in the whole stay | 0.003% |
| eight or more hours without a measurement | 1.15% |
| **any of these** | **1.29%** |
| *replaced:* eight or more hours without a row | 0.42% |
| *not chosen:* the stay does not begin at hour 1 | 22% |
| *not chosen:* six, or twelve, hours without a measurement (counted in the files) | 3.0%, 0.42% |
| *not chosen:* no measurement yet, judged at each row of a batch | 78% |

The last was the first design. Most real stays begin with an hour in which nothing is charted, so nearly every batch would have had the warning.

**Cost.** Screening 24 real hours took 3 to 5 us, beside 26 to 35 us for reading their JSON (a debug build with optimisation, on a busy 32-core Xeon).

**Training is not screened.** Loads must accept implausible values, and screening them would change every checkpoint. The features already clamp them.

## What is absent is not in order

An outside reader found two holes with one cause, which [a certificate](a-label-at-both-ends.md#a-contributed-checkpoint-outlives-its-file) and
[the audit](auditing-a-running-site.md#which-files-does-an-audit-read) shared: what was absent or unread passed for being in order.

**Rows are not measurements.** Forty-seven rows with only an age, as an hourly grid joined to a failed feed gives, hid the gap. Gaps are now measured between hours that have a usable
vital sign or laboratory result. That warns of 348 real stays, or 1.15%. Twelve hours would have kept the old share, but each of those stays does lack a whole shift, so the limit stayed at eight.

**A CDS card was silent** about another encounter's start time, readings from before the start, a search that had failed in part, and a Patient that could not be read. Each was a
`_ =>` or a `continue`. `fhir/src/prefetch.rs` now has one rule: whatever was sent is used, or ends in a refusal, a warning or a line of text. "Whose is it?" has three answers, and "it does not say" warns.

Two kinds of dropped data get a line of text and no warning: observations from over 24 hours before admission that do not name this encounter, and LOINC codes that the model does not take.
The prefetch asks for all of a patient's vital signs and laboratory results, so nearly every chart has both, and a warning on every card would hide the real ones. Asking only for this
encounter's observations would instead lose, unseen, the results that name no encounter. We have no real FHIR charts, so the share of cards that warn is not measured.

## A card claimed more than was checked

A second outside reader found more, with the cause that [the audit's report](auditing-a-running-site.md#does-the-report-claim-more-than-was-checked) had: the absence of a warning said more than had been checked.

- **A card never looked at the clock.** A stay ended at its newest reading, so an open encounter with nothing for three days had a calm card, and a reading stamped in the future took the place of the true latest one.
  Now eight hours without a reading warn, counted to the encounter's end if that has passed, and otherwise to the site's clock. A reading over five minutes ahead is left out with a warning; the five minutes are a guess at the skew of clocks.
  Adding an empty row at the present hour would have given the same warning, but the risk of an unchanged chart would then drift, and differ from that of the same hours sent to `/v1/predict`.
- **Any Observation with a component and no Quantity passed for a panel,** so a heart rate sent as an integer beside a body position vanished. An Observation whose own code is a measurement is now a panel only if a component gives that measurement.
- **A batch flagged only the row of a value that was left out,** though the later risks of that stay lack it too, and the same hour asked for alone was warned. Those rows are now listed. The price is that the list shows only a stay's first bad cell of each column.
