# A site that had lost its disk answered without its members

**Found by** an outside test of members, on real processes of 0718e156.

**How it showed.** A hospital with trees lost `data/`, and answered from the others' base, fifteen points worse, with no warning. The others' risks lacked a third of the base, and had no warning either.

**The cause.** A report counted the records on the disk, so the emptied hospital passed for one that had never had any.

**The fix.** Each report says of what share of its patients the hospital lacks records, by a sample of a thousand from its roster. That share counts as lacking from its members and from its base, with any learner, until the records are back and learned, or are written off.

**The test** is `a_site_that_has_lost_its_records_refuses_and_the_others_warn_until_they_are_back` in `crates/tamsin/tests/federation/worth.rs`, with `records_that_were_lost_count_until_they_are_back_and_learned` in `crates/site-rules/src/reports.rs`.

**The cost.** With shared members that matter, an emptied hospital that had over a tenth of the records stops the others too. They answer again if it is stopped, or sets `contribute = false`.
