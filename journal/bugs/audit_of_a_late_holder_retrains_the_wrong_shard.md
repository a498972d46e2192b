# The audit of a late holder retrained the wrong shard

**Found by.** An outside test of proofs.

**How it showed.** A national number found nobody, and site-2 later erased the patient's chart under an addendum. `tamsin audit site-2 --certificate` retrained the shard into which the number would hash, looked for no retired checkpoint, and signed a pass. `GET /v1/erasures/{id}/holders` was empty.

**Cause.** Both read the certificate's first list of holders, and a late holder is in another. The printed page had the same fault.

**Fix.** All three read `Evidence::holdings`, which has every holder that the certificate names. A site that held nothing is retrained wherever any of the person's identifiers would lie. If the certificate may omit holders, as one of format 6 may, the audit retrains every shard.

**Cost.** An audit with a certificate of format 6 takes as long as a whole one. Fetching the certificate again avoids that.

**Test.** `tests/test_holders.py` compares the retrained shard with the patient's placement, for each way in which a holder can turn up.
