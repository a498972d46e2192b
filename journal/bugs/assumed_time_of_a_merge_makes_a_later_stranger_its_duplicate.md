# The assumed time of a merge made a later stranger its duplicate

**Found by.** An independent test of assumed times and of lost cancellations, at 06b20d1d.

**How it showed.** Monday's undated merge was loaded with Wednesday's `--as-of`. A stranger whose chart was dated Tuesday, and was sent afterwards, was erased with the patient.

**The cause.** The assumed time was kept as that of the merge, and so seemed to prove that he had had the number first.

**The fix.** An assumed time dates no merge. The ledger's order decides, and such a merge goes last in its request unless a chart there has that number and a later time.

**What it costs.** Under `--as-of`, a true duplicate that contradicts its survivor waits in a draft if the survivor had the number first, or the duplicate's traits change afterwards. An undated chart in the same request counts as earlier than the merge, [as it does without times](mistyped_number_joins_stranger_to_an_earlier_merge.md).

**The test.** [Its script](../../tests/known_bugs/fixed/assumed_time_of_a_merge_makes_a_later_stranger_its_duplicate.py), which failed without the fix.
