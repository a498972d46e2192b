# A version that only lost entries named cannot be traced

**This is open.**

**How it shows.** After a recovery, `GET /v1/versions/{model_version}` is 404 for a version that was published only in the lost entries.

**Cause.** Only the ledger says which contributions made up a version. Sites keep models in memory, and no receipts for them.

**What was tried.** Nothing was built. Sites would have to save every version's list and manifests before serving it, and a storm makes several versions a second.
No erasure and no risk depends on the answer.

**Test.** `doubts::a_version_that_only_lost_entries_named_can_be_traced` in `crates/protocol/tests/leader` is expected to fail.
