# A stay that an earlier release erased was called complete, though the old site still has it

**Found by.** An outside test of upgrades. It was filed as a limit. The report is now true, and the stay still needs another request.

**How it showed.** Under d5d8d780 a successor erased a stay that its old site had too. After the upgrade the erasure was simply `complete`, and its certificate passed.

**Cause.** That release did not ask predecessors, and [neither site has kept the encounter's id](../decisions/a-stays-aliases.md#stays-that-an-earlier-release-erased).

**Fix.** Such an erasure names in `unsure_sites` each predecessor that holds the patient, so `tamsin verify` exits with 4, and the certificate and the console say to ask for the stay again. That request gives it an addendum, which ends the doubt. So does erasing the whole patient.
The console used to show an erasure with an unsure hospital in plain green unless it had found nobody, and now says so beside either outcome.

**What else was weighed.** An open addendum would need an id for the old site to attest, and none can be made. It would also stay overdue for good at a hospital that no longer knows which stay it was.

**What is left.** The old site keeps the stay until then. The doubt is not shown if the ledger was lost since that release, because a request that comes back does not say which release took it.

**Test.** `test_asking_again_takes_an_earlier_erasure_of_a_stay_to_the_predecessor` in `tests/test_earlier_records.py`.
