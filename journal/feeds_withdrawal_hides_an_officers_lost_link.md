# A feed's withdrawal hides an officer's lost link (open)

**Found by.** A test of the fixes to the ledger and restores, on 7150419f.

**How it showed.** After the night's backup, an officer linked two ids. A feed withdrew that link, and was told `still_linked`. Every node was restored, with its trail. The erasure of one id then completed with no draft, and the other id's records stayed. The status named only `withdrawals_lost`.

**The cause.** This is from reading the code. Withdrawals are recalled first. For an unknown pair, `recall_withdrawals` in `crates/protocol/src/hub/recalled_links.rs` notes `RetractedInDoubt`, which bars the officer's link too. Behind that, the site's `recall_links` skips a list that another sender has sent.

**The fix.** None has been tried. A limited sender's recalled withdrawal should bar only its own links, and each sender's link should be recalled.

**The test.** [Its script](../tests/known_bugs/ledger/feeds_withdrawal_hides_an_officers_lost_link.py) is an expected failure.
