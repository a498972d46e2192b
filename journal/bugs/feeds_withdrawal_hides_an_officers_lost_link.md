# A feed's withdrawal hid an officer's lost link

**Found by.** A test of the fixes to the ledger and restores, on 7150419f.

**How it showed.** After the night's backup, an officer linked two ids. A feed withdrew that link, and was told `still_linked`. Every node was restored, with its trail. The erasure of one id then completed with no draft, and the other id's records stayed. The status named only `withdrawals_lost`.

**The cause.** This is from reading the code. Withdrawals are recalled first. For an unknown pair, `recall_withdrawals` in `crates/protocol/src/hub/recalled_links.rs` notes `RetractedInDoubt`, which bars the officer's link too. Behind that, the site's `recall_links` skips a list that another sender has sent.

**The fix.** At the hubs, a mere doubt no longer keeps a recalled link out. The site leaves out only those pairs that [a confirmed withdrawal](refused_restoration_hides_a_lost_withdrawal.md) took from that link's sender, and shows each sender's links.

Looking for relatives found five, and the same change mends them.

- An officer's lost link was not recalled while a feed's stood on that pair, so the feed could later withdraw both.
- Another hospital's feed kept a link out, although it could not have barred the original call.
- Withdrawing one id of a lost list of three dropped the link between the other two.
- A feed's lost withdrawal did not bar its longer list, whose repeat then led to a stranger.
- An officer's row that had been skipped as withdrawn lifted that withdrawal.

**The cost.** There are more drafts after a restore, as when one hospital had linked two ids and another had withdrawn that. If no other list stands on its pair, a feed's lost withdrawal now bars every sender until somebody restores the link.

**The test.** The other tests of `tests/test_refused_link_calls.py`. All failed before the fix, but for two cases that guard against new faults.
