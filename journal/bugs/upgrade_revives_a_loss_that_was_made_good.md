# An upgrade revived a loss that had been made good

**Found by** an independent test of the operator's tools.

**How it showed.** Under 6881317d a site lost its disk, was sent its records again, and took corrections. After the upgrade it said that it lacked all 50 corrected patients, and no resend ended that.

**The cause.** The file `recovery-log/losses` was rewritten only after a welcome, so it still had the old loss. That release passed over it for its lower revision. Later ones ask a frame for its ancestors, which a frame of the first format does not list.

**The fix.** A loss on file is dropped if such a frame is the one that the site last confirmed, and has a higher revision. The file is now also rewritten when the alarm ends, so that a damaged frame does not revive it.

**What else was weighed.** To drop every loss that lies in a gap of a frame's list would hide a real one from another history.

**The cost, and what is left.** Frames of the first format are judged by their own release's weaker rule. A site that d5d8d780 has already started has put the false loss in the ledger, and needs a write-off. The rewriting of the file has no test of its own.

**The test.** `test_a_loss_that_was_made_good_does_not_return` in `tests/test_earlier_records.py`.
