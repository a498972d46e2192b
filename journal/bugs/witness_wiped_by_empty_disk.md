# A site that started empty threw away its witness of the ledger's loss

**How it showed.** A tester of the latest fixes had a site take a load and a request while the only other hospital was down. Then the hub was restored from a backup and the site's `data/` was emptied, with no reboot.
Nothing halted. The site named 20 of its 40 patients, and said that nothing was missing once those were sent again.

**Cause.** A site with an empty folder dropped the head that [its witness](../reviews/third-attack-on-disks.md) had kept, in case the federation was being begun again in the same folders.

**Fix.** That exception is deleted. The ledger halts and recovers by itself, the site says that it may lack anyone, and the audit trails are marked. A head that other keys have signed is still ignored.

**Tests.** `recovery::a_site_that_is_emptied_while_the_ledger_goes_back_says_so`, and `recovery_log::tests::the_head_of_the_last_load_*` in `crates/site`, whose last check used to demand the opposite. Both fail without the fix.
Three tests in `recovery` need an empty site that cannot show the ledger's loss, so they now reboot its machine as well. Their checks are the same.

**Cost.** Emptying every `data/` of a federation and starting it again with the same keys now counts as a loss, unless the machines were rebooted. It halts for one lease and until every site runs, and its sites say `records_missing` until an operator writes off all.
To begin afresh, make new folders with `tamsin init`.

**What is left.** The request itself [does not come back](witness_ignores_erasures.md).
