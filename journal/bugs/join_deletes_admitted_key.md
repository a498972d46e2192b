# `tamsin join` deleted a member's only key

**How it showed.** A `join` was cut short after its admission, and the ledger was lost and recovered. Run again with an invitation that still waited for approval,
`join` deleted the key. Nobody could vouch for that member any more, so no erasure ever completed again.

**Cause.** Every refusal but one was taken to mean that the key had never been admitted.

**Fix.** A key is deleted only if this very run made it, sent it once, and was refused. If the new invitation differs in whom it succeeds, the admission can never be
finished. The application, which is made with the member's key, then counts as its word that it holds nobody, provided that its roster in the ledger is empty.
Once that member is removed, `join` keeps its key as `removed-site-N.key` and applies with a new one. It also clears away the half-written folder of an attempt that
was killed, unless a site has run there.

**Tests.** `joining` in `crates/tamsin/tests/federation`.

**Cost.** A folder can keep a `pending.key` after a refusal. There is one new kind of refusal on the wire.
