# A restored, removed hospital never rejoins a recovered ledger

**This is fixed.** It broke promise 52, and 0718e156 has it too. [A script](../../tests/known_bugs/fixed/restored_removed_hospital_never_rejoins_a_recovered_ledger.py) showed it in half a minute, without load.

## How it showed

In seed 81001 of [the promise check](../reviews/checking-the-promises.md), 52 erasures were still `fenced` at the end, each waiting for a removed hospital.
That hospital's site was running. Since a loss of the whole ledger 14 minutes earlier, it had shown no leader, and no trouble except during later halts.

## The cause

It takes four steps.

1. A hospital loses its disk together with the ledger. Its new roster lacks a patient who had been erased before.
2. It is removed, and the keepers save that roster.
3. It is restored from a backup that has the patient. It makes no difference whether it then runs and purges them, since it remembers them either way.
4. The ledger is lost again, and the keepers give back the roster before the site has vouched.

The site offers the patient for its roster. The hub answers that they are erased, and the site notes that and hangs up. But `Core::begin` in crates/site-rules
drops those notes at each welcome from a history that the site has not vouched for, since another history might take the patient back. So it offers them again, two or three times a second, for ever.

The run kept no log of messages. That it met this loop is inferred from its having the first three steps and the same status. The loop itself was seen in the script's log.
Two shorter runs of the check without the first step did not show it.

## What it costs

No erasure completes too early, and a removed hospital serves nothing. But the site purges nobody, so the records that the backup brought back stay on its disk unless it ran between steps 3 and 4.
Neither a restart nor `tamsin recover` helps. Emptying its `data/` does, and the open erasure then completed at once.

## The fix

A removed hospital keeps those notes for the one welcome that follows the refusal, if that has the same epoch and no halt. A test in `hub-rules/tests/leader/removed_rosters.rs` dials for ever without that.
The status still says nothing when a recovery keeps starting again.
