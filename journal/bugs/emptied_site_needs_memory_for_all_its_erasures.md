# An emptied site needs memory for all its erasures

**Found by.** A review of [the change that moved a site's erasures out of its memory](sites_memory_grows_with_every_erasure.md).

**How it showed.** A site that had erased 100,000 patients lost `data/`. Its next start needed 393 bytes more for each of them than an ordinary start.

**The cause.** A welcome's erased patients go straight into a table on the disk, but only those that the site remembers enrolling. An emptied site remembers nobody, so each took a listing, a place in two sets, and a note as large as a receipt.
By reading, a recovery had the same fault: it read all the site's receipts at once, and then sorted them.

**The fix.** Those patients go into the table too, and into a second one that the recovery log writes in parts (`Output::SaveRoster`).
A recovery reads the receipts for 32,768 requests at a time. Withdrawals must come back before links, and links before requests, so a log with more than that is read once for each of the three.

**The tests.** `recovery_log::tests::receipts_are_recalled_a_page_at_a_time_and_none_is_cut` and `a_long_roster_is_durable_with_the_next_head` in `site`, and `due_seals::an_emptied_site_makes_no_note_for_each_erased_patient` in `hub-rules/tests/leader`. The real site of those scripts now gives its receipts back from two pages.
[The script](../../tests/known_bugs/fixed/overload/emptied_site_needs_memory_for_all_its_erasures.py) measured 59 to 142 bytes for each erasure in five runs on a busy machine, one of them with 400,000 erasures. That spread is a few megabytes, so its verdict depends on the machine.

**The cost.** A long log is read four times in a recovery, and a request that an earlier release saved very often may be given back more than once. No stored byte changes.
