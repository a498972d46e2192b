# An erased patient's date of birth can be guessed

**Found by.** [The security page](../../docs/security.md) states it. We then showed it on real processes.

**How it showed.** A hospital sent charts with an erased patient's number and different dates of birth. Only the right one opened a request.

**The cause.** The ledger keeps keyed hashes of each chart's sex and date of birth for good.

**What was weighed.** Those calls are the ones by which a true late chart is erased and a stranger's is spared, so no rule can answer them alike and still do that. Making every late chart a draft would hide the answer, but would remove nothing, since the hashes are in signed entries, receipts and the keepers' copies. It would take a key for each patient that every node destroys. We have not built that.

**The test.** [Its script](../../tests/known_bugs/drafts/erased_patients_date_of_birth_can_be_guessed.py) is an expected failure.
