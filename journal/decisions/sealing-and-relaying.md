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

## Can relaying carry a storm?

When all of n hospitals change, the leading hub sends n² members. If that was too much at 400, we would have to
[add masked weights](members-in-place-of-sums.md#the-rival-add-masked-weights-at-the-hub) after all. So we capped the hubs at 1 Gbit/s, 40 ms from 400 hospitals
with 120M records, and erased 50,000 patients at once. [The benchmarks](../measurements/benchmarks-of-earlier-releases.md#02) have the machines and the rest.

| | relayed members, three runs | 0.1's sums, one run | masked sums, by arithmetic |
|---|---|---|---|
| the leading hub sends | 186, 186, 194 MB | | about 1 MB of model |
| and receives | 4.0, 4.0, 4.8 MB | 176 MB of model, by arithmetic | about 1 MB of model |
| until complete, as the hub saw it | 2.5, 2.5, 4.0 s | not in 85 s | about 1.5 s less |
| as the client saw it | 4.8, 5.0, 6.9 s | | |
| predictions refused | none | not counted | |

**It can, so masked sums stay unbuilt.** A member with its cover is about 1.1 kB, and 400 x 400 of those are 176 MB. So each crossed each link about once,
however many versions the storm took. The cap makes that 1.5 s, which is the largest single part of the wait, and all that a sum could save.
It is not worth a model that cannot lean towards like hospitals or bound a liar.

The cost grows with the square: by arithmetic, 1,000 hospitals need 9 s at 1 Gbit/s. Well before that, the hub should pace its sending. It queues
up to 77 MB at once and retransmits 151 to 177 MB, on the same line as the ledger's heartbeats. Ours kept its place in all three storms.
0.1's lost it within 4 s of the request, for which every site had 440 kB to send. Shared members of another learner are far larger, and were not tried at 400.

What did fail at 400 was [a change of leader](welcoming-in-turns.md), and not because of relaying.

## Wrong guesses

- I expected the new protocol to be what the simulator faulted. It found two older bugs instead, only because the seeds now took other paths: a
  [removed hospital's roster](a-recovery-that-forgets-nobody.md#wrong-guesses), and sites that lost their leases while a cold hub waited for one that was down. A hub
  may not grant a lease before it knows that the ledger was not rolled back, but it may *renew* one that is still running: the lost history ended before that
  lease did, so it fenced nothing that the lease covers.
