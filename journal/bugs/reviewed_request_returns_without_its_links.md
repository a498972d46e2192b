# A reviewed request came back from a lost ledger without its linked ids

**Who found it.** The promise check, with seed 73001 on d5d8d780, during the work on [the unreleased version](bugs-of-the-unreleased-version.md).

**How it showed.** An officer reviewed a person and erased her. Only one holder had saved the request when the ledger was lost. After the recovery the erasure completed, while her other chart only waited in a draft.

**Cause.** The ledger does not keep what a review showed, so a reviewed request follows no link when it comes back. A holder was sent receipts only for its own patients and for the person's earlier erasures.

**Fix.** A holder also gets the receipts of all that a reviewed request took along (`companions_of` in `protocol/src/state/receipts.rs`). We took the fix over from 448a45db.

**Test.** `lost_reviews` among the leader's tests failed without the fix. We did not run seed 73001 again.

**Cost.** Each holder of a reviewed person saves one more receipt for each linked id.
