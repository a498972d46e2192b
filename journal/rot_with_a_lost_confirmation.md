# Records that rot while their confirmation is lost are not missed

**This is open.**

**How it showed.** `tamsin-lab simulate --seed 9049263` ends with "site-4 lacks the confirmed records of {a0}, and does not say so". It was one of two failures in 50,000 fresh seeds.

**Cause.** The ledger confirms a load, and is then rolled back past it. A bit flips in one patient's records, and the scrub finds that. The site dies before it has saved the loss.
In the recovery it puts the patient back on its roster, but confirms only what its disk still has. An enrolled patient without records looks like a load that never finished, so `records_missing` is false.
What was confirmed is kept only in the ledger, in the records themselves and in the running site's memory, and all three are gone. The site's stamp is current, so it has
[no reason to doubt its disk](records_lost_with_the_ledger_are_not_missed.md).

**Why only this seed shows it.** The model excuses records that are lost together with the ledger's note of them, at the moment of the fault. Here a pause holds the load's reply back until after both faults,
and the reply makes the site accountable again. So the model is inconsistent. It was not loosened, since `records-kept` makes no such exception: the seed shows a real gap, which the model otherwise excuses.

**Why it is not fixed.** No fix was tried, since none is small. The site could save each confirmation in its recovery log before it replies, which makes that log grow with every load.
Or the store could keep a lasting note of damage, for a recovery to turn into a loss of unknown extent. Either changes a format. The model should then stop excusing rot.

**Test.** `records_that_rot_while_their_confirmation_is_lost_*` in the simulator is expected to fail. It replays the seed, so a change to the order of events can also turn it red.

**Meanwhile.** After a recovery, send again the loads that were made since the ledger's backup. Sending them twice changes nothing.
