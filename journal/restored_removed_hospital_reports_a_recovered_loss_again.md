# A restored removed hospital reports a recovered loss again

This bug is open, and has [a script](../tests/known_bugs/ledger/restored_removed_hospital_reports_a_recovered_loss_again.py).

**Found by.** An independent test of restores and recoveries.

**How it shows.** A removed hospital takes part in a recovery, and is later restored from an older backup. It asks for `tamsin recover` again, though the ledger is whole.

**The cause.** By reading, a member accepts the recovered history by its own endorsement, and a removed hospital gives none.

**What a fix needs.** A removed hospital whose operator has consented would endorse too, and the hubs would take that from it. We have not tried this.
