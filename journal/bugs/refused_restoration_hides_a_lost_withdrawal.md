# A refused restoration hid a lost withdrawal

**Found by.** A test of the fixes to the ledger and restores, on 7150419f.

**How it showed.** A wrong link was withdrawn after the night's backup. A batch with `restore=true` that had this link was then refused whole. Every node was restored, with its trail, and an erasure crossed the link and erased a stranger. The status said `links_lost` of the refused batch, and nothing of the withdrawal.

**The cause.** The event is written before the call, and nothing notes the refusal. `Withdrawals::add` in `crates/api/src/routes/recalled_links.rs` and `LinkChanges` drop a withdrawal at any later `LinksRestored`.

**The fix.** One rule now holds for a restored trail: a call undoes an earlier one only where the trail shows that the ledger took it. Anywhere else the hubs are shown both calls, and the pair leads to a draft.
So a site notes `restoration_confirmed` and `withdrawal_confirmed` once the ledger has answered. The rule also mends the mirror image, in which a refused withdrawal hid a lost link.

**What else was weighed.** We could have noted refusals instead. A call that got 503 or met a crash would then have counted as taken. We could also have trusted no restoration at all, but every link that was withdrawn and restored since the backup would then have needed an officer.

**The cost.** Each withdrawal and each restoration takes a second event, and its answer waits for a second write of the trail. If a crash comes between the two, a later restore leaves a draft.

**The test.** The first two of `tests/test_refused_link_calls.py`. Both failed before the fix.
