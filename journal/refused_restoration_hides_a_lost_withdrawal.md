# A refused restoration hides a lost withdrawal (open)

**Found by.** A test of the fixes to the ledger and restores, on 7150419f.

**How it showed.** A wrong link was withdrawn after the night's backup. A batch with `restore=true` that had this link was then refused whole. Every node was restored, with its trail, and an erasure crossed the link and erased a stranger. The status said `links_lost` of the refused batch, and nothing of the withdrawal.

**The cause.** The event is written before the call, and nothing notes the refusal. `Withdrawals::add` in `crates/api/src/routes/recalled_links.rs` and `LinkChanges` drop a withdrawal at any later `LinksRestored`.

**The fix.** None has been tried. A lost restoration should not cancel a lost withdrawal unless it is known to have been taken. The pair should lead to a draft.

**The test.** [Its script](../tests/known_bugs/ledger/refused_restoration_hides_a_lost_withdrawal.py) is an expected failure.
