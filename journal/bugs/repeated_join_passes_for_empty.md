# A repeated `tamsin join` had a holder taken for empty

**How it showed.** A `join` was killed between writing its folder and deleting `pending.key`. The site ran and held patients, the ledger was lost, and `join` was run again and refused.
An erasure then completed without that site.

**Cause.** The hub took any refused application of a member as [its word that it holds nobody](join_deletes_admitted_key.md).

**Fix.** `join` now moves `pending.key` into the folder as its last step, so no site can run with a key that still applies. An application says whether a site may have run with its key, and only one that denies it counts as that word.
`join` does not deny it if a folder beside `pending.key` has the same key, as an earlier release could leave it.

**Tests.** `recovery::a_repeated_join_*` in `crates/protocol/tests/leader`, and `joining::a_join_beside_a_site_*`.

**Cost.** An application has one more field. If an earlier release left `pending.key` behind and you have moved the site's folder away, delete that file.
