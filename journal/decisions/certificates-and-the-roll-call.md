# Certificates: proving who did *not* hold the patient

## The problem

Showing that a holder attested is easy: it signed. The hard claim is that there was no other holder, because the party
who assembles the proof, the hub, is the one who could have skipped a hospital.

## A wrong first idea

The plan was that a roster covers every pseudonym ever enrolled, that none can be enrolled after its erasure, and that
absence from a site's *current* signed roster therefore proves it never held the patient. That is true, but a signature
does not say that it is current. Working out the test of a cheating hub showed the hole: take the roster that the
holder signed before it enrolled the patient, put its root in a new entry, and have the others cosign. They will, since
they cannot see each other's rosters. Every signature in that certificate is genuine.

| option | outcome |
|---|---|
| Sites sign their roster root with every fence | On paper only. It doubles the signatures on every erasure's path and in the ledger, and proves nothing for a patient whom the hub says nobody holds, since that has no fence. |
| Sites check their own root in each head before cosigning | On paper only. The proof would need each roster as it was at that head, so the hub would keep every past roster. |
| **A roster snapshot when somebody wants proof** | Built (ce4ea7e). Each live site signs the current head together with its own roster root. Erasures pay nothing, and one snapshot serves every erasure complete by then. |

One hole stays, and we believe no format can close it: the hub can call a holder unreachable, which looks the same as a
hospital that is down. Certificates must verify while a bystander is down, so `verify` names such sites, and
`--strict` refuses them. `a_hub_that_signs_again_cannot_drop_a_holder` pins both what fails and this remainder.

## Every field covered

The issuing site signs the whole file, which makes "change any byte" trivially fail and would hide a field that nothing
else covers. So there are two mutation tests (92e2e3c): over 1,500 small changes to the file, and over 500 that the
issuer signs afresh. The second is why proofs inside an entry are a list of left and right siblings (294c624): an RFC 9162
proof states a tree size that nobody signs there, and several sizes fit one path.

Rosters are a binary trie on the pseudonym's bits rather than a sorted Merkle list, where one insertion moves every later
leaf. Nodes are shared between copies, so a snapshot of all rosters costs nothing. A proof touches a few other patients'
hashes, which someone with the pseudonym key can test guesses against. A verifiable random function would stop that, at a
curve operation for each pseudonym at both the site and the hub; we did not build it, and [docs/proof.md](../../docs/proof.md) says so.

## Cost

40 sites, 12M records, one hub, a storm of 5,000, then all 5,000 certificates from one site over 8 connections. Release
build on a 32-core Xeon VM that was very busy with other work, one run each, so trust the CPU times most.

| | check every signature (58db385) | remember those that passed (6aa3c59) |
|---|---|---|
| site's CPU for each | 5.6 ms | 1.4 ms |
| hub's CPU for each, and the part on the thread that accepts erasures | 0.62 ms, 0.10 ms | 0.56 ms, 0.09 ms |
| all 5,000 | 11.8 s | 4.8 s |
| median single erasure before, during and after (40 each) | 36, 65, 45 ms | 32, 53, 36 ms |

The cost was at the site, which checks about 85 signatures before it adds its own, 80 of them the same for the whole
storm. The second commit also moved that work to low-priority threads. Erasures are still slower while certificates are
being fetched flat out; we did not separate queueing at the ledger, where each query waits for a write, from the busy
machine.

A certificate at 40 sites was 75 to 83 kB of indented JSON. It grows in proportion to the number of sites, which is the
price of speaking of every one.
