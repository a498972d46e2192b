# Boosted trees whose histograms are counts of bits

**The problem.** Hospitals use boosted trees. Ours were LightGBM in a Python worker, and one erasure took its hospital's members out for 35 s.
A storm reaches every hospital, so for a wait of 2.5 s at 40 hospitals on 32 cores, a hospital of 300,000 records may take about one core-second.
An earlier experiment had shown that resuming from the first tree that changes is no way out: after 160 erasures, a median of 0 to 5 trees of 400 survived. So the trees are trained again from nothing, and that must be quick.

## The design

1. **An hour is drawn for a tree in proportion to its gradient.** Every drawn hour then weighs the same, and a histogram is two counts: of septic hours, and of others. Where the risks are calibrated, half their sum is the usual sum of second derivatives.
2. **So a histogram is a count of bits.** An hour's answers to eight questions about each of 64 inputs fill one vector. Carry-save adders sum 512 such bits in about two instructions, where a usual histogram takes a store for each input.
3. **The trees are oblivious:** each asks all hours the same five questions. Scoring is then five comparisons and one lookup, in vectors.
4. **Nothing depends on an order.** Counts are integers, and each hour's chances come from a hash of its own stay and its hour. The gains are floats, but each is summed over the leaves in one fixed order, without fused operations.

The quantiles at which inputs are cut are found afresh by each run, from the hours that it has read. The scale under them is fixed. So nothing of an erased patient is left in either.
The kernels are plain loops that are compiled for AVX-512, for AVX2 and for any processor, and a test compares the bits of all three.
