# A second federation's hub destroyed the ledger in a shared etcd

**How it showed.** A tester of the operator's tools founded a second federation with the `--etcd` URL of a running one, and ran its hub for eight seconds.
The first federation's ledger was deleted from etcd, its hub cut its own sound archive, and every hospital had to run `tamsin recover`. With 9c4fe45 the newcomer only waited.

**Cause.** Nothing in etcd said whose ledger it was, once the first entry had been trimmed. The empty newcomer took it for a history that all of its own hubs had lost, and founded the ledger anew.

**Fix.** An external etcd holds its federation's name in `tamsin/owner`, and every transaction of a hub, even that which publishes its status, depends on that name (`ledger/src/etcd/owner.rs`).
A hub that finds another name exits. A hub writes the name only if etcd has no entries, or if its own archive passes through etcd's head or through the tip in some hub's last status.
So a ledger that 9c4fe45 left goes to its own hubs, even if a stranger starts first.

**Tests.** The two in `crates/ledger/tests/ledger/owner.rs`.

**Cost.** Each transaction on an external etcd has one more comparison. A cluster that is used again for a new federation must have its keys deleted first.
So must one that 9c4fe45 left, if every hub was emptied or restored before the first start of this release. The hub's log says so in both cases.

**What we did not choose.** A prefix for each federation would let two share a cluster, but each compacts the other's history, and an old ledger would have had to be moved.
