# Where do the seconds of a change of leader go?

**The problem.** On the regional network (40 hospitals, 40 ms, 50 Mbit/s, 14 erasures a second), the erasures' p99 was about 5 s when each hub in turn was killed or paused, and 17 s when each was cut off. The aim was 2.5 s.
The worst of that was no election at all. Cutting off a *follower* stopped predictions for 9 s, because [its return filled the leader's link](../bugs/hub_never_catches_up_on_slow_link.md).

**How we looked.** We logged every write and message of the hubs with its time, in a debug build on a very busy machine. Each figure below is from two to four takeovers. Times are from the old leader's last write.

| step | with changes 1 to 3 | with all |
|---|---|---|
| a follower claims the lead | 1.8 to 1.9 s | 1.04 to 1.30 s |
| it greets the sites | 0.26 s later | 0.05 s later |
| the last welcome leaves | 0.60 to 0.63 s after the claim | 0.41 to 0.51 s after it |
| it writes its first version | 0.75 to 0.88 s after the claim | 0.52 to 0.58 s after it |

**The changes,** with what each gains by itself.

1. **etcd's election timeout is 500 ms instead of 700,** so that its election is usually over before the hubs have waited their second. Calls that etcd dropped are repeated as soon as it has a new leader. By calculation the election ends 0.27 s sooner on average.
2. **The hub whose member won that election claims first.** Its writes take 45 ms, where another's need two round trips, and etcd's lead need not move again. We did not time this alone.
3. **A welcome leaves out the parts of the roster that the site expects** (`protocol/src/roster_summary.rs`). By calculation the rosters were 3 MB, or 0.5 s of the leader's link. The site rebuilds the very list that it would have been sent, so no rule of catching up changed.
4. **A write that etcd's election commits is no sign of life.** The dead leader's last write was in the followers' logs, and became visible only after the election. The followers then waited a whole second more. This gained 0.5 to 0.8 s.
5. **Sites are greeted as soon as the claim is written.** The leader still does not act until a majority's archives have the claim, but the hellos travel meanwhile. This gained 0.2 s.
6. **A welcome leaves out a configuration that the hello showed.** That was 0.48 MB, or 80 ms of the link.

**The result,** in release builds of ecd0b9ae and of these changes, run in turn on a machine that four such federations shared. The later build also has the longer lease.

| p99 | before | after |
|---|---|---|
| a storm of 5,000, and the same with the leader killed | 2.1 and 5.8 s; 2.0 and 7.0 s | 1.8 and 3.9 s; 2.0 and 4.2 s |
| the same while the machine's host was overloaded | 6.1 and 8.4 s | 2.4 and 5.3 s |
| each hub paused in turn, once | 4.7 s, with two takeovers | 2.6 s, with three |

We gave that comparison too little time, so the other runs with steady erasures were cut short. In a debug build on the busy machine, the p99 was 2.7 s with hubs killed and 2.5 s with hubs cut off. A later release build on the same busy machine, with ten times the predictions, gave 4.6 s and 2.7 s. We did not trace the 4.6 s. No run refused a prediction after the changes.
So the aim is missed by 0.1 to 0.2 s in most runs. An erasure took 0.65 s even with no fault, and the leader spends about 0.1 s on listing the rosters that it then leaves out.

**A healthy leader must stay.** A claim compared only the ledger's length, which the leader's touches do not change. So a follower whose reads were stale could depose the leader of an idle federation. A claim now also compares the heartbeat that the follower last read.
With the leader's link kept full for 40 s by eight TCP streams, no hub took over, at 6881317d or now. Four cuts of a follower, of 2 s each, caused 5 takeovers at 6881317d and 0 now.
A slow disk still can depose a leader. With every sync of etcd's log delayed by 200, 300 and 450 ms, a founding and the 40 s after it saw 2, 2 and 3 leaders. At 6881317d they saw 1 and 4, and with 450 ms no leader within 150 s.

**What we chose against.**

- *A shorter wait than one second.* It is the largest part of what remains, but it is also what lets a leader outlast a busy machine.
- *Resuming a session with only the changes since the site's head.* That would spare the leader the listing too. But it needs a second set of rules for twins, unconfirmed loads and lost ledgers, where hashes need none.

**Wrong guesses.** We first worked out that the two elections already ran side by side, and only the trace showed change 4. Our first rule for counting a hub as voting measured its lag from the start of a write. On an overloaded disk, seven of the ledger's tests then never saw every hub vote.
