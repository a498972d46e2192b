# A wrong link of an earlier release erased a stranger

**Who found it.** A test of FHIR imports [found the wrong links](fhir_local_system_name_joins_hospitals.md), and a review of our limits saw that our argument against a fix no longer held.

**How it showed.** Release 6881317d linked two hospitals' patients through a system that both called `MRN`, or on a data feed's word. After the upgrade, erasing one erased the other.

**The cause.** That release did not record a sender's role, and an unmarked link counts as an index's.

**The fix.** Such a link counts as a data feed's. It is followed within its hospital, and leads to a draft where it would reach another's patient, until an index or an officer sends the list again.
The links are known by having been written before `BeginSettingAside`, which d5d8d780 writes ahead of its first link. A recovery loses that order, so one remark notes their last position, and the keepers have copies of it.

**What else was weighed.** We had argued that a draft would leave the true patient serving. It no longer does, and it [keeps the erasure open](../decisions/what-keeps-an-erasure-open.md). A mark on each old link would have rewritten every link of a large index.

**What it costs.** A right link of that time needs an officer until the index is sent again. If d5d8d780 itself recovered the ledger from nothing, the order was lost before the remark existed, and those links are still followed.

**The tests.** `unsourced_links` in `crates/protocol/tests/leader`. They replace an expected failure in the federation tests, which made its "old" links with an admin's token of the present release and so could never pass.
