# Updating the survivors chart joins stranger to its merge

**Who found it.** An independent test of the second fixes for charts and drafts.

**How it showed.** Anna's chart of 2020 says that a duplicate was merged into it, and names that by her national number. In 2021 a clerk of the same hospital mistypes Bob's national number as hers. He differs from her in sex and date of birth, and the charts' times show that he got the number later, so his erasure would spare her. In 2022 her chart is exported again with a later `updated_at`, as after a change of address, and says nothing new. Bob then asks to be erased, and Anna is erased with him, for good and with no draft. A FHIR export without `meta.lastUpdated` gives every chart a new time each night.

**The cause, as its finder read it.** It breaks promise 67 and promise 38: the times that the hospital sent do show that Bob's chart got the number after the merge. The cause is `names_stranger` in crates/protocol/src/state/crossing/mod.rs. It compares the charts' latest times, and not those at which each first named the number. It would be right to keep, with each number of a chart, the time of the version that brought it. Release d5d8d780 erases her too.

**The fix.** The ledger keeps, with each copied number of a chart, the time of the version that brought it, and those times are compared. The field was there already, so no format changes.

A merge that an earlier release took gets the time of its chart's last version under that release. If that version was already later than the stranger's, the ledger no longer shows the order.

**What it costs.** Each such number takes five more bytes. A number that an earlier release took counts as being as new as its chart, so a true merge of two charts that contradict each other can become a draft.

**The test.** `strangers::later_versions_do_not_change_whether_a_number_came_after_its_merge` in `crates/protocol/tests/leader`.
