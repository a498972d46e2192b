# Keys, TLS and access tokens without an authority that stays online

**The problem.** Forty hospitals that do not fully trust each other need mutual TLS, certificates that renew, and
newcomers with their own keys. The usual answer is a certificate authority that keeps running. Whoever holds its key can
pose as anybody, and there is no good party to give it to: hubs are the party that we trust least with identities.

## Links use raw keys (664ba53)

| option | why not, or why |
|---|---|
| X.509 under one root | Needs that root online for renewal and for newcomers, and a revocation list. A wrong wall clock would cut a site off. |
| Self-signed X.509, pinned | The same security as raw keys, with a certificate parser in front of strangers. |
| **Raw Ed25519 keys (RFC 7250)** | The key that signs attestations is the key of the link, and the ledger already lists them. Nothing expires, so nothing needs renewing. |

Only the last was built; the others lost on paper. The cost: TLS lets any key in, and the hub must deal with strangers
itself. Its first driver read up to 512 MiB from anyone. Since 6ee1c1c a stranger gets one message of 256 bytes.

Reading that code showed a second hole. A member could send an event larger than the ledger takes, and the hub would
retry the write for ever. With the limit of 6ee1c1c taken out, the test's 40 MiB proposal got no answer in 120 s.

## Clients get one root, forgotten at once (664ba53)

Browsers need X.509 and refuse Ed25519. `init` makes a root, signs for each node an *issuer* that is constrained to that
node's names, and drops the root's key. Each node then issues and renews its own certificates, in memory.

- One leaf for each node, straight from the root, could never be renewed.
- An unconstrained issuer would let a hospital pose as any other.
- A root for each site, with `ca.pem` as a bundle, is how a newcomer does it. For founders we kept to one certificate,
  which is what an IT department expects to be handed.

We doubted that every client enforces name constraints on addresses. OpenSSL (curl, and Python with strict checks), Go,
rustls and Chromium all refuse a site that signs itself a certificate for 127.0.0.2 (0040f78). Renewal buys less than it
seems to, since the issuer's key is on the same disk. Certificates start a year early, so that a wrong clock locks nobody out.

etcd has a root of its own, because it admits whatever its root signed, and sites can sign. Its certificates last 30 years
and do not renew. That is a gap.

## Access tokens live beside the settings (664ba53)

In `data/`, a restored backup would bring a revoked token back. In the ledger, checking or revoking one would need a hub,
and hubs would learn who works where. So they are in `access.toml`, which only the command line writes.

A running site must notice a change. A watcher thread gives no moment at which a revocation is sure to hold, and a `stat`
on every request is a system call on the prediction path. Instead the site trusts its copy for 100 ms, and the command
sleeps for 100 ms after it writes. When the command returns, the token is dead.

A check costs 340 ns, a third of a percent of a prediction's budget of 100 µs. `init` for 400 sites and 5 hubs takes
0.7 s, with every file synced. Both on a 32-core Xeon VM busy with other work, in a development build, at 4de9a0f.
