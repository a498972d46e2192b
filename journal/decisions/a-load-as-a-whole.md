# How is a load with wrong labels or units noticed?

**The problem.** Every check of a load looked at one row, and accepted any finite value, since real charts have odd ones. A test on real records showed what that misses. One hospital loaded an export in which
nobody was septic, and another hospital's sensitivity fell from 61% to 49%. Fifty thousand temperatures in Fahrenheit loaded without comment too.

**The decision.** One `Census` counts stays and values, and fixed thresholds turn it into findings. `tamsin load` stops on a finding, and a site reports the findings about its own store.
[The reference](../../docs/reference/records.md#implausible-records) lists the thresholds.

## What should a finding do?

| option | why, or why not |
|---|---|
| Refuse the request at the site | A request is an arbitrary piece of a load, and the interface promises to accept implausible values. |
| Leave the hospital out of the model | A false finding would remove a hospital with nobody's consent, and one erasure could tip a threshold and move every risk. |
| Compare with the other hospitals, or with earlier loads | That keeps numbers which were fitted on patients, and those would need erasing. |
| **Stop the command, and raise an alert at the site** | The model stays a function of the present records. The price is that records which came by HTTP are trained on until somebody acts. |

## How does the site know what it holds?

These were weighed on paper, and only the last was built.

| option | cost |
|---|---|
| Running counts, updated by each load and erasure | An erasure must subtract its patient, so it needs a read or about 300 bytes a patient. Every way into the store needs a hook, restores and damage included. |
| Counts for each of a thousand ranges of pseudonyms | A storm touches every range, and so reads the whole store. |
| **Count the first 5,000 patients afresh when they change** | Bounded for any site, with no state and no hook. Pseudonyms are keyed hashes, so the sample is fair. |

The watcher rests fifty times as long as it worked, up to 30 s. In a debug build on a shared machine, with icu-a (595,319 records) and 344 erasures in 20 s, its threads used 336 ms, or 1.7% of a core, at a lowered priority.
No erasure waits for it, apart from a read lock while 5,000 keys are copied. Waits were not compared with and without it.
After a quarter of the records were sent again in Fahrenheit, the alert came in 1.4 s, and it went 4.4 s after the correction. Counting all of icu-a takes 78 ms, and loading it 4.9 s.

## Do honest records pass?

icu-a and icu-b are three quarters of the two hospital systems of the PhysioNet 2019 challenge.

| records | loads tried | with a finding |
|---|---|---|
| each system whole | 2 | 0 |
| random draws of 105, 150, 200, 250 and 400 stays | 50,000 | 0 |
| random draws of 1,000 and 5,000 stays | 1,200 | 0 |
| each system cut into consecutive pieces of those sizes | all | 0 |
| each unit, under 30, over 85, women, stays under 24 and over 48 hours | 16 | 0 |
| only hours 2, 12, 1 to 6, 1 to 24, 25 to 48, 49 to 72, 73 to 96 | 14 | 0 |
| only hour 1 | 2 | 2, before the change below |
| only stays of over 72 hours | 2 | 2 |
| only the septic stays, or only the others | 4 | 4 |
| `tamsin synth` in ten settings: 400k to 4M records, 40 and 400 sites, `--skew` 1 to 50, `--interaction` to 1, `--shared` 0 to 1, `--linked`, `--held-out`, three seeds | 761 files | 0 |

The stays of over 72 hours are 99% and 66% septic. A site that held only those would distort the model as wrong labels do, so that finding stands, and `--accept-implausible` is for such loads.
A hospital with only 2% sepsis would have none in about one load of 200 stays in 60. The limit is that low because the load that showed the problem in a test had 301 stays.

## Are wrong units found?

Twenty-five conversions were each applied to 2,000 stays of each system, among them Fahrenheit, kPa, fractions for percentages, SI units, and a flipped sign of `HospAdmTime`.
Twenty-one were found in both. Urea in mmol/L for BUN, haemoglobin in mmol/L and direct bilirubin in µmol/L were missed in both, and total bilirubin in one, since their values overlap those of sick patients.

## Wrong guesses

- **That the limits of the possible would do.** They catch Fahrenheit, but a glucose of 7 is possible in mg/dL. So there is a second, narrower range, which a quarter of the values must leave.
- **That real data has one unit in a column.** More than a twentieth of icu-b's calcium is about 1.1, which is ionised calcium in mmol/L. That band counts as usual, and total calcium in mmol/L is still found.
- **That a stay without measurements is suspect.** Over 90% of real first hours have none. That finding now needs two rows a stay on average.

Labels that were shuffled between patients keep every count, and pass. Only a model could notice them.
