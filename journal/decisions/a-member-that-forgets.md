# An etcd member that comes back empty, or as an old copy

*Partly overturned by [Rot and rollbacks at the hubs](rot-and-rollbacks.md): peers now remember counts as well, and block-level
rollbacks are tested.*

## The problem

A hub's `data/` may be emptied or replaced by an older copy between runs, and the hub is not told. Raft assumes that
a member never forgets. If hubs A and B acknowledge a request, B is restored, and B then meets C, which never had it,
they elect a leader and the request is gone. Yet after a power loss the whole cluster has to restart by itself, and
an empty disk at the first start must not look like a wipe.

## Options

Only the last was built. The others fail on paper.

| option | why not |
|---|---|
| Let etcd notice | It panics only if a leader remembers the member's old progress. In the story above there is no such leader. |
| Replace the member at every start | After a power loss there is no quorum to join. |
| With no quorum, wait for all hubs and compare | One dead hub would then block every cold start. |
| Have peers remember each other's run counts | C may have gone down before the copy was made. From what B and C *hold*, the story is the same as a power loss at that moment. |
| **Look at the file, not its contents** | Chosen. |

## What was chosen (05c643f)

A stamp file records its own inode number and birth time. A crash keeps those and a copy does not. A member with a
good stamp resumes. Any other never runs again: it is removed and rejoins as a learner. With the stamp's comparison
disabled, `an_old_copy_cannot_outvote_what_it_forgot` fails with a write that succeeds on the forgetful pair.

A block-level rollback keeps the stamp. For that, a resuming hub first has the others commit a write without it, if they
can. Then a majority that does not include it has all it ever acknowledged. With a block-level rollback *and* no quorum
of others, only the sites' signed heads are left to notice. Neither block-level case has a test.

**The first start is not told from a wipe; it does not need to be.** A hub with no usable member says so, by answering TLS on
its idle etcd port, because silence might be a partition. When all hubs say so, hub 1 starts a new cluster, and the
ledger continues from the longest archive, which at the first start is empty. The price is that both need every hub up.

My first idea for copies restored together was to let them all resume. That is unsafe: two older copies can elect a leader
in a term that the newest copy already has other entries for, and Raft then takes different entries for equal. A new
cluster with new member ids avoids it.

## Appends and stalls

An append is one transaction, which compares the hash chain's tip. etcd drops a write forwarded to a dead leader without an
error, so a call is repeated on the next member every 250 ms; the comparison makes that safe. The writing hub also asks for etcd's
leadership, which saves a crossing of the network. Elections use pre-vote and a 700 ms timeout. I used gRPC with hand-declared messages, and
did not build the JSON gateway to compare.

`timing.rs`, at 8b6b84b, test build, 32-core Xeon VM at a load average near 200. The kernel had no `netem`, so the 40 ms came from a delaying TCP proxy
between the members.

| three members, 2 kB entries | append p50 | p99 | stall when the leader is killed or frozen, median of 9 | longest |
|---|---|---|---|---|
| loopback | 2.5 ms | 19 ms | 1.0 s | 1.2 s |
| 40 ms round trip | 45.5 ms | 68 ms | 1.1 s | 1.7 s |

For spurious elections I have only a short look: the term did not change in 90 s at a load average of 50 to 70.

One mistake, found by reading (6b77760): a member was given up after 15 s without a leader, and time for which the whole hub
was paused counted towards that.
