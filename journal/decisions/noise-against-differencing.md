# Noise against differencing

*Overturned by [Members in place of sums](members-in-place-of-sums.md): the sums no longer leave a hospital.*

**Problem.** A sum that can be subtracted from can be differenced. Without noise, a hub rebuilt an erased patient's mean inputs
almost exactly (cosine 0.96 to 1.00). docs/differencing.md, as it was in 0.1, has the attacks and all their figures.

**Where to put the noise.** Only the last of these was built (`1c2f857`); the others fell to arithmetic.

| option | why not |
|---|---|
| fixed for each site | It cancels in the difference. |
| fixed for each stay, inside its term | It cannot be averaged away. But for the same total, a stay at a site of 750 gets 1/27 of the deviation. |
| secure aggregation | The hub would still see the total before and after, and that difference is the same. |
| shaped like the site's own curvature | By my estimate it hides four times as well for the same accuracy. That still leaves whole stays plain, and adds matrix products to every erasure. |
| **fresh for each set of checkpoints** | It can be averaged, by an attacker who can account for the other changes. |

Its deviation grows with the root of a site's records. So the total depends on the federation's records alone, whether it has 4 sites
or 400, and a tiny federation is not drowned. The cost is that a tiny site is not hidden. Since the noise is there anyway, cells are
rounded to 16 bits, which quarters a contribution.

**What went wrong first** (NumPy, cross-validated on the tuning patients, 84.9 without noise). I took the gradient to be robust, gave it ten
times the curvature's noise, and left the intercept free of the ridge. AUROC fell to 80, and *rose* with more noise on the curvature,
because that brought more ridge. Records vary little in most directions, and white noise does not. Now the label's column is
as large as a column can be, and every weight has a ridge 1.3 times the noise's largest eigenvalue. That loses 0.1.

**My wrong guess** was that some affordable noise would hide a patient from a hub. A stay is 40 nearly equal rows, and a septic one
weighs as much as 200. Ten times the default costs 1.2 points, and a hub still picks out every septic stay. So the default is what the accuracy
target leaves room for, and the docs say what it does not hide.

## Beside the later attack

In 0.1 another hospital picked the stay 55 to 79% of the time and rebuilt it to between 0.35 and 0.48, by a simpler attack and another
cosine, on which a blind guess scored 0.1.
[The later attack](../../docs/reference/attacks-on-the-model.md) has the figures since hospitals share members.
