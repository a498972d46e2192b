# Sealing and relaying

**The problem.** In 0.1 a hub held each site's sums before and after an erasure, and their difference was the patient: it picked the erased
stay from a hundred every time ([noise against differencing](noise-against-differencing.md)). It was also told exact counts of records, whose
difference is the length of the stay. And sites served whatever model it sent them.

Now hubs see only ciphertext, and no count. An attack that is given every record, works out what each of 100 suspects would have had the site
send, and compares that with every byte that a hub keeps, picked the right one 12 times in 1,000; given the site's secret, 1,000 times
(`sealing.rs`; ten synthetic hospitals of 1,000 stays).

## Whose key

These were weighed by how they fail, and not timed.

| option | why not |
|---|---|
| Derive one key from the pseudonym key | A removed hospital keeps it. |
| One group key, dealt afresh by whoever removes a hospital and kept in the ledger | A dealer who lies can split the federation. An invitation that races a removal lacks the new key. And a ledger can be lost. |
| MLS | A group's state must never be rolled back, and our disks may be. |
| **A sender key for each site, wrapped for each reader** | Chosen. It is a function of the site's secret and the membership that it has verified, so nothing is stored, dealt or waited for. A site that lies spoils only its own members. It costs n² copies of 80 bytes whenever the membership changes. |

Members are encrypted under keys of their own, and only the list of those under the sender key. Otherwise a removal would send all 800 members
of an `mlp` to all 40 hospitals again, ahead of the next fence.

## Whose fault

A site that cannot open a member has two bad choices. If it refuses the version, one hospital can stop all the others. If it serves without the
member, a hub can choose each hospital's model under one name. So the sender's signature covers the ciphertexts and every copy of its key. What
is signed and will not open is the sender's doing, and is left out. Anything else is the hub's, and is refused. The copies form a Merkle tree, so that
one signature does for all and a hub can check it.

## No counts

We meant to round the counts. But any rounding is crossed by some stay, and the hub needed them for only two things. The console now shows
patients enrolled, which a hub knows anyway. `min_serving_share` is now a mean over hospitals of their slices in service, which also ends the
attack in which one hospital claimed so many records that the others stopped serving.

## What else changed

- **A link no longer lists a version's parts by digest.** At 400 hospitals that list would be 25 kB for each site, to say that one member had changed. It
  now names stretches of the last list.
- **A site needs its own contribution to serve a version,** since some members never leave it. After a restart it serves once it has made that again.

## Wrong guesses

- I expected the new protocol to be what the simulator faulted. It found two older bugs instead, only because the seeds now took other paths: a
  [removed hospital's roster](a-recovery-that-forgets-nobody.md#wrong-guesses), and sites that lost their leases while a cold hub waited for one that was down. A hub
  may not grant a lease before it knows that the ledger was not rolled back, but it may *renew* one that is still running: the lost history ended before that
  lease did, so it fenced nothing that the lease covers.
