# An erasure that was open during an upgrade lost its `fenced_at`

**Who found it.** An independent test of the operator's tools.

**How it showed.** An erasure was fenced under 6881317d, and stayed open through the upgrade. After the ledger was lost and recovered by every hospital, it had a later `fenced_at`.

**Cause.** The fences of the earlier release did not count as news for the keepers, so none was ever sent that time.

**Fix, test and cost.** They are those of [the lost addendum](upgraded_erasure_loses_its_addendum.md), which has the same cause. The test compares the time with the one that 6881317d itself reported.
