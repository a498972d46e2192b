# An attack on serving while retraining, and on what a recovery assumes

A reader who had not seen the authors' reasons took each sentence of [the guide](../../docs/guides/serve-while-retraining.md) and of
[the lease guide](../../docs/guides/leases.md#after-a-lost-ledger) as a claim to refute. The runs used real processes, and a learner that stands still while a file exists.

## What broke

| what was done | what went wrong | the fix |
|---|---|---|
| One of two hospitals was down. The other admitted a third, and those two lengthened the lease to 10 minutes. The first then recovered a lost ledger alone. | An erasure was `fenced` as it was accepted, while a cut-off site answered from the patient. | A hospital that may still count two members must save a longer lease before it is granted. |
| Two histories gave one number to two newcomers, and the lost one had lengthened the lease. This was found by reading. | Joining the two took over members, removals and models, but not leases. The halt and the fences then went by the old length. | The join takes the leases too. |
| A patient was erased under a duration of 1h. The hospitals went back to `0s`, and the ledger was lost. | The status and the certificate said that the strict rule had applied. | The keepers' account of each erasure has its duration. Without an account it is null, unless the model was never switched. |
| The leader's clock was 25 s ahead when it accepted a request, and was then corrected. Training hung, and another hub took the lead. | The member served for 73 s of an approved 60. | Each hub notes on its steady clock when it first saw a reprieve, and a new leader goes by the longest wait that any clock shows. |

The first three have one cause: a recovered ledger took what it knew for all that had ever been. It counted the members that it knew of, the leases that it had joined, and the durations that it had seen in force.

## Options for the first

- **Hold the fences after every recovery that leaves out one of two hospitals.** That is safe, but costs every such recovery an hour.
- **Let a newcomer in only once both hospitals have saved its admission.** One hospital that is down would then stop the other, which two hospitals are promised it never does.
- **Always need both of the first two for a longer lease.** A federation that had grown to 40 could never lengthen it once a founder had closed.
- **Need each of them until it has signed a fence's head that shows the larger membership.** We chose this. It needs no new entry, and the first erasure after the admission ends the need.
  After the whole ledger is lost, those signatures are gone too, so a founder that has closed is needed again.

## What held

- A holder that was killed, stopped, or frozen for 2 or 7 s put its member back. So it did after a restart of the hub, of every node, and a reboot. The end result had its twin's bits.
- With training hung and two leaders killed, the member stopped after 48.1 s of 60, and no prediction was refused.
- A dead holder's member stopped after 5 s, and the fence came one lease after its death. Its backup brought neither the member nor the patient back.
- Lengthening and shortening the duration left no gap, and `0s` stopped the member within 1.3 s.
- The hub and the holder went back to before a fence, and then the whole ledger was lost. The fenced member never served, and the erasure kept its times.
- During steady erasures, all 1,441 predictions had every member, and two audits found nothing that differed.

We guessed that a brief pause would leave a holder's slot empty until its retraining ended, since the hub and the site count differently how far a slot is clean. It does not, because the hub closes the session and the welcome aligns them.

## What is left

- **Neither `tamsin-lab chaos` nor `scripts/promises` ran under this rule** when this was written. The simulator does, but it stops checking the time limit of open erasures when the ledger is rolled back.
- With a duration under about three minutes, leases are cut short before the member is dropped. With 45 s, a site that was cut off predicted for 14 s of its 27 s lease, and the fence came after 57 s.
- `tamsin evaluate --retrain`, which is for test federations, also trained on patients whose purge was waiting. That was found by reading, then shown by a test, and is now fixed.
