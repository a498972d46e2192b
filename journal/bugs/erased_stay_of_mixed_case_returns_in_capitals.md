# An erased stay of mixed case returned in capitals

**Found by** an independent test of the new rules for stays.

**How it showed.** The stay `Enc-7781` was erased, and the next extract stored it again as `ENC-7781`. `V007781` came back as `V7781`.

**The cause.** A site has only a keyed hash of the erased id, so it rewrites the id that arrives and compares the hashes. It tried only all capitals and none, and zeros only for ids without letters.

**The fix.** It tries each of the first eight letters in either case, and each count of zeros before the id's longest number.

**What else was weighed.** A hash of the folded id could go with the erasure. But the ledger's id of a stay has no room for one, a limit on age has no id to fold, and past erasures would lack it. Filing every stay under its folded id would join stays that a FHIR server keeps apart.

**The cost, and what is left.** A load makes up to about 600 more hashes for each stay of a patient who has an erased one. An id of mixed case with a capital after its eighth letter still returned, until [aliases](../decisions/a-stays-aliases.md) made the search needless for new erasures.

**The test.** `test_other_capitals_and_zeros_bring_no_erased_stay_back` in `tests/test_erased_stay_stays_out.py`.
