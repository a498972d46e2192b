# Members in place of sums

**Problem.** In 0.1 each hospital sent its Gram matrix, 440 kB, and a hub added them and solved. That equalled pooling, but no
affordable noise hid a stay in it ([before](noise-against-differencing.md)), and once hubs only relay, every hospital would get the
hub's view. So each hospital must solve alone, and the question was how to win back what that loses.

**Setting.** The 30,309 real patients, a quarter held out, hospitals drawn from one source each and judged on that source.
Figures are points of AUROC less the same learner pooled. Options were tried in NumPy on three splits, and then in Rust on
twelve more. The [final figures](../../docs/model-card.md) are from eight further splits, of the same patients. One split differs from the
next by about 0.25. Only the outcome is in the history ("Keep the Gram matrix at home, and share a noisy member of 795 bytes").

## Combining

| with noise, unless it says otherwise | 4 hospitals | 12 | 40 |
|---|---|---|---|
| mean of scores, no noise, best ridge | -0.66 | -0.79 | -1.06 |
| the same with noise of 3 | -1.36 | -1.51 | -1.88 |
| own member exact, and counted twice | -0.67 | -1.21 | -1.81 |
| one Newton step from the mean on the hospital's own sums | -0.20 | -0.93 | -1.84 |
| hospitals of the same source counted five times (an oracle), noise 2.5 | -0.14 | -0.14 | -0.56 |
| **weights from the likeness of habits,** less noise when small | +0.03 | -0.02 | -0.15 |

I expected the loss to be shrinkage. Most of it was that the two sources chart differently, so one's member is noise on the other's
patients. A hospital cannot be told its kind, but the means of the terms that say *when* things were measured differ by 0.30 between the sources
and by 0.03 within one. Twenty stays are enough to tell. With that, extra weight on the own member gained nothing, so it simply counts by its records, without a cap.

These gained under 0.1, and were dropped: a ridge for each of 13 groups of terms; weighing each coordinate by its diagonal cell;
undoing the others' shrinkage with the own matrix.

**The ridge** wants to be 30,000 among 4 hospitals and 3,000 among 40, on real and synthetic records alike, as Zhang, Duchi and
Wainwright predict. One value cost either 0.3 among 4 or 0.5 on 12M synthetic records. A loose member that the receiver shrinks with
its own matrix did as well everywhere, but needs a factorisation for each version at every site and does nothing for a newcomer. So the
model spec says how many hospitals there are, which costs nothing. A federation that grows a lot should propose a new number.

**Calibration.** A mean of small members predicted 0.69 of the observed rate. I took that for shrinkage too, but the slope was only 1.1 and
the level was off: an overfitted member scores ordinary hours too low. Adding back a part of what it explains gives 0.96 to 1.07.
That sum first counted the noise as explained, which gave 1.42 with the full noise at small hospitals.

## Noise and steady alerts cannot both be had

The noise that hides a stay is exactly what changes between versions. Alerts changed by about 11% for each unit of noise, whatever the ridge
or the number of hospitals, and hiding takes 2.4. So the noise falls with a hospital's size. The price is that small hospitals are not hidden.

They are warned, and not silenced. The attack gives no small threshold: a stay is picked 91% of the time at 2,000 stays, and rebuilt about
as well at 570 as at 50. Withholding wherever the figures call for it would leave 40 small hospitals serving alone, 8.5 points worse.

## One liar

Cutting off a member by the length of its weights does not work, since honest members are long in directions that no patient uses, and a liar
picks one that all do. So scores are limited patient by patient, in 32 vector lanes. Members beyond 31 share lanes.

| among ten, worst attack on either source, two splits | lost |
|---|---|
| share of a seventh, reach 0.25 | 1.24 |
| a ninth, 0.25 | 0.95 |
| a ninth, 0.2 | 0.78 |

Four more splits gave up to 1.48 at 0.2, and still 1.33 at 0.1, which cost honest hospitals about 0.2: at short reach the liar moves the median
itself. I settled on 0.15 at ten. Taking the worst of a dozen attacks on one test set also picks up its luck, so the program now reports each attack
apart, and [the page](../../docs/differencing.md#what-a-crafted-member-can-do) gives both. A reach that grew with the score was no better.
Among four, the median is so noisy that a short reach cost a newcomer about 0.5, so there it is long.

## The rival: add masked weights at the hub

Every hospital would get one vector, the mean by records. `members accuracy` prints it beside ours.

| | relayed members | masked sum |
|---|---|---|
| AUROC among 4 / 40 / 400 real hospitals | +0.05 / -0.42 / -3.4 | -0.90 / -1.29 / -4.2 |
| predicted / observed | 0.97 / 0.99 / 0.91 | 0.94 / 0.96 / 0.94 |
| alerts changed | 15% / 3.8% / 2.5% | 22% / 3.1% / 3.1% |
| picks, one hospital changed | 7% | the same, since the sums differ by that member alone |
| picks, all 40 changed | 7% | 2% (one member with 40 times the variance) |
| one liar | bounded | unbounded: nobody can see its member |
| member bytes that a site receives when all change, at 40 / 400 | 31 kB / 317 kB | about 3 kB |
| in all | 1.2 MB / 127 MB | 0.1 MB / 1 MB |

The bytes are arithmetic, with 32 bits for a masked weight. The sum wins on those and in a storm's leak, and loses what matters more: it cannot
lean towards like hospitals, and it cannot be bounded. 317 kB is 50 ms at 50 Mbit/s, though the hub must send 400 of them. It was not built, and [a storm at 400](sealing-and-relaying.md#can-relaying-carry-a-storm) did not call for it.
The 400 real hospitals have only 57 stays each, which is too few to fit anything alone; 0.1's sum lost nothing there.

## Directions

Clamping weights at the receiver would leave the terms that offset them wrong. So the sender solves the constrained problem, with the directed terms last in the
factorisation, and the receiver only refuses a wrong sign. The rule is term by term, which is stricter than need be, and easy to check.
Terms that can move either way, such as a change since the last value, are dropped.

| never falls with | pooled AUROC, four splits |
|---|---|
| nothing | 84.10 |
| **lactate** | 84.12 |
| lactate and bilirubin | 84.02 |
| lactate and creatinine | 84.05 |
| lactate, and never rises with platelets | 83.99 |

The others feed SOFA, and take most of its products with them. Dialysis and thrombocytosis also make two of them arguable, so only lactate ships.
`mlp` cannot be constrained, so it is not shown the inputs that have a direction.
