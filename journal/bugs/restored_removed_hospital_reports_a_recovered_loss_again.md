# A restored removed hospital reported a recovered loss again

**Found by.** An independent test of restores and recoveries.

**How it shows.** A removed hospital takes part in a recovery, and is later restored from an older backup. It asks for `tamsin recover` again, though the ledger is whole.

**The cause.** By reading, a member accepts the recovered history by its own endorsement, and a removed hospital gives none.

**The fix.** A removed hospital endorses a history that continues its own, or to which its operator has consented, and the hubs take that. When it is later shown its endorsement, it gives back what it has and adopts that history, as a member does.
It still endorses nothing while it merely attests in a history that nobody there has accepted.

**The cost.** None. A hub of d5d8d780 would refuse the endorsement and is offered none, so a recovery under such a hub is still reported again.

**The test.** The test is [its script](../../tests/known_bugs/fixed/restored_removed_hospital_reports_a_recovered_loss_again.py), which was seen to fail without the fix.
