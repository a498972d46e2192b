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
| eight or more hours missing | 0.42% |
| **any of these** | **0.57%** |
| *not chosen:* the stay does not begin at hour 1 | 22% |
| *not chosen:* six or more hours missing | 1.3% |
| *not chosen:* no measurement yet, judged at each row of a batch | 78% |

The last was the first design. Most real stays begin with an hour in which nothing is charted, so nearly every batch would have had the warning.

**Cost.** Screening 24 real hours took 3 to 5 us, beside 26 to 35 us for reading their JSON (a debug build with optimisation, on a busy 32-core Xeon).

**Training is not screened.** Loads must accept implausible values, and screening them would change every checkpoint. The features already clamp them.
