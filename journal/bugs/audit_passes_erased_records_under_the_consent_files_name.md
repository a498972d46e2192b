# An audit passed records that were kept as `give-up-unreadable`

**How it showed.** An independent test of the operator's tools found it. A copy of a record file under that name in `records/` outlived its patient's erasure, and the audit passed in full.

**Cause.** The audit left every file in `records/` to the store's scan, and the store skips that name.

**Fix.** The audit takes the file for a mark, which may have one byte at most. The only other name that the store skips, `probe`, was treated so already.

**Tests.** The name is among the hiding places in `crates/tamsin/tests/federation/audits.rs`.
