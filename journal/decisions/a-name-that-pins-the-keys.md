# A name that pins the keys

**The problem.** With one bit of one site's `pseudonym.key` flipped, that site hashed every id to a pseudonym that nobody held.
Its erasures completed, verified and passed the audit, and erased nobody. Any 32 bytes make a key, so nothing failed.
The same went for `secret.key`, a newcomer's `identity.key`, a hub's founding model spec, and a `data/` folder restored to the
wrong site.

| option | why not, or why |
|---|---|
| A checksum inside each key file | Catches rot, but not a whole file from elsewhere, nor a key that a newcomer unmasked wrongly. |
| A check value in the ledger's first entry, sent in the welcome | Sound, but the site has opened its records and its port by then, and cannot tell while the hubs are away. |
| **The federation's name is a hash of its keys and terms** | The name was already in the first entry and under every signature. So the federation checks each node with no new message, and a node checks itself before it touches anything. |

Only the last was built. `trust.json` holds the terms: the pseudonym key's check value, the lease and the founding model spec.
Editing them to suit a wrong key changes the name, and then no hub's head verifies.

What belongs to one node cannot be in the name, since newcomers come later. `checksums.json` pins it. The folders that
a node writes carry its mark as the *name* of an empty file: had the mark contents, rot in them would keep a healthy
site from starting.

**What it cost.** `tamsin chaos` made its twin by copying keys into another federation's folders, which is just what is
now refused. The twin is founded with those keys instead.

**How we know.** The tests in `crates/node/tests/node/tampering.rs` flip a bit in every byte of every file of a site and a
hub, and swap in each file's namesakes. The planted bug `unchecked-keys` undoes all the checks.
