# How many round trips does a large entry need?

**The problem.** With hubs 40 ms apart on 1 Gbit/s, a storm's entry of 1.75 MB took 0.11 to 0.17 s to write, and an empty one 0.045. Its limit is 0.075 s, for one round trip and two copies on the leader's line.
An entry went to etcd in parts of 64 KiB. One went first as a probe, up to sixteen followed side by side, and the swap of the head waited for them and took at most four.
The parts exist because [one long write on a narrow link](../bugs/large_message_outlasts_a_lease.md) holds up every lease behind it.

**The choice.** One request at a time, with as many parts as the links were just seen to bear in 0.2 s (`ledger/src/etcd/pace.rs`). On a wide link that is the whole entry, together with the swap.

The old rule divided 250 ms by a part's whole time, so it could never learn more than five parts from a probe at 40 ms. The new one first takes off the time of an empty write, which a leader makes several times a second.
A rate holds for two seconds, as before. At 400 hospitals each fence has 41 kB and renews it, so a storm needs no probe while other erasures go on.

| requests for an entry of 27 parts, on a made-up link of 1 Gbit/s | |
|---|---|
| a leader's first large entry | 3 |
| after two seconds with no write of 32 KiB | 2 |
| otherwise | 1 |

These are the writes of `tamsin-lab bench --hubs 3 --sites 6 --network regional --hub-mbit 1000 --records 6M --storm 40000 --scenarios storm`, from the hubs' timelines.
Each release ran twice, alternately, on a machine under a load of 40 to 245, and each run was cut off after 85 s. So trust the least times, and not the others.

| entry | dbdcff31: least, ms | medians | with this change: least | medians |
|---|---|---|---|---|
| under 64 kB | 43 | 52, 54 | 43 | 54, 53 |
| 64 to 250 kB | 49 | 61, 65 | 51 | 80, 74 |
| 250 kB to 1 MB | 90 | 177, 182 | 57 | 83, 101 |
| over 1 MB, three entries each | 172 | 174, 176 | 77 | 96, 163 |

We did not find out whether the higher medians of the second row are more than noise.

**On real machines it gained little or nothing.** With 400 hospitals on virtual machines, with tunnels and BBR, dbdcff31 wrote the storm's entry in 0.11 to 0.16 s.
At 03b4aa3e, which has this change, 0.8 MB took 0.11 to 0.13 s, and the followers began to apply the storm's entry after 0.15 to 0.18 s. The leader's own time for it then included other work.
So the time there grows by about 75 ms for each megabyte, where the line needs 16. We have not traced that. We suppose that BBR paces a connection that is mostly idle far below the line's rate.
The other candidate is that one long request is received, logged and passed on in steps that no longer overlap, but on one machine all of that took under 35 ms.

## Options that we did not build

| option | why not |
|---|---|
| Remember for good that a link is wide | After a change to a narrow backup line, the first large entry would always stop leases for seconds. |
| Probe in the background | It would write 3 GB a day to every member's log, to save one round trip now and then. |
| Send the swap just behind the parts, without waiting | Concurrent calls reach Raft in any order, so the swap would often have to be sent again. |

## The cost

- A link that narrows within two seconds of a quick write gets one request of up to 2 MiB, where it used to get 1 MiB. So does one that has been wide, and whose shaper lets a probe through at once.
- On a link of 20 to 100 Mbit/s, the line now idles for a round trip between requests. By arithmetic that loses up to a fifth of its rate for an entry of megabytes.
- The hubs' members take requests of 2.1 MiB. An external etcd gets 1 MiB at most, which is within its default.

## A change of leader

We changed nothing there. Of its 0.9 to 1.7 s, one second is the wait that [lets a leader outlast a busy machine](../measurements/a-change-of-leader.md), and etcd's election runs beside it.
The new leader then waits until a majority's archives have its claim. We took that for 0.2 s, hidden behind the sites' hellos. In one run at 400 hospitals it took 0.4 s, and the hellos need only 0.13 s of the line.
A follower has to read the claim, sync its archive and write its status through etcd, and the leader has to read that status between two touches. Asking the follower [on a line of the hubs' own](catching-up.md#1-the-line-between-hubs) would take one round trip and one sync. We have not built that.
