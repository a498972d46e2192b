# What breaks a national federation?

**The first question for many machines.** [The last run](where-the-storms-stand.md) timed storms at 400 hospitals, 60M identifiers and 4M standing requests, with one fault at a time.
At that size, and with predictions, loads and single erasures going on, does anything get lost, answered wrongly or stuck in these cases?

- Forty hospitals each send a list of 50,000 at once.
- Power fails during a storm: at the leader together with keepers, at the asker just after its 202, at a whole machine of sites, or at all three hubs.
- About 140 hospitals are away while several storms are requested, and then all return at once.
- A hub loses its disk, catches up and then leads.

One machine of 32 cores cannot say, [for the same reasons as before](ten-storms-in-a-row.md), and it cannot cut the power of one node. We use the smaller layout of 248 cores, since tenths of a second do not matter here.

**The second question.** The last run gave up on a lost ledger after 8 minutes, so nobody has checked the record after a recovery of that size. At ce75e29c, sites give their checksums back after the halt.
With the same fill, after five storms and a leader's power loss, when are predictions, requests and completions back from a lost ledger? What does the status show meanwhile, and is the whole record right afterwards?
A smaller federation cannot say, because the time grows with the identifiers.

**The first answer, at b0885af8.** No check found a lost request, a lost or wrongly kept patient, a false completion or an old version that was served after a fence.
**But a restart of six keepers refused every request for 70 s,** and 144 hospitals that returned together waited up to 67 s for their leases.

**The second answer, at 3f0d30b9.** **A lost ledger was still halted after 15 minutes,** when our time ran out. At its pace it would have resumed after about 17.
So **the record has still never been checked after a recovery of this size.** The status showed progress at every look, and no prediction was answered meanwhile. The two runs took 137 and 149 core-hours.

## Every run

Each ran once, in this order. Times are seconds since the list was first sent. About 800 predictions a second went on beside them, and eight clients loaded and erased single patients.

| run | 202, s | complete, s | what was refused |
|---|---|---|---|
| **At b0885af8** | | | |
| One storm, just after the fill | 3.5 | 4.2 | We did not count. |
| Forty hospitals send a list at once | 8 to 145 | 12 to 146 | The lists got 503 240 times, and one needed 19 tries. Of 233 loads, 3 got 503, and the median took 3.0 s. None of 117,750 predictions was refused. |
| The leader and six keepers lose power for 10 s, among three lists | **70 to 72** | 72 to 73 | **Every erasure got 503 for 70 s.** Only the six sites refused predictions, for up to 14 s after their start. |
| The asker is stopped at its 202, and loses power | 1.6 | by 22.7 | Only the asker refused predictions, until 8 s after its start. We did not ask about the list sooner. |
| A machine of 16 sites loses power for 8 s, among two lists | 1.4 and 2.1 | 21 and 22 | Only those sites refused predictions, for up to 10 s after their start. |
| All three hubs lose power for 3 s, among three lists | 1.0 to 14.0 | 14 to 17 | Five loads, three single erasures and one list got 503. No prediction was refused. |
| 144 hospitals, with six of the keepers, lose power for 105 s, and five lists are sent | **80 to 92** | 163 to 175 | Every erasure got 503 for 90 s. The other 256 hospitals refused no prediction. |
| The 144 start at once | | 70 after the start | **They refused 5,610 predictions, for up to 67 s,** and 17 loads and single erasures got 503. |
| A follower is emptied, votes after 190 s, and is made to lead; then one storm | 1.9 | 2.6 | None of 184,363 predictions, 2,370 loads and 1,166 single erasures was refused. |
| **At ce75e29c** | | | |
| Five storms in a row, from 30 s after the fill | 1.7 to 2.5 | **9.3, 5.1,** 2.4, 2.5, 2.3 | Nothing was refused. We did not trace the first two. |
| The leader loses power about 1 s into a storm | 3.7 | 4.5 | Nothing was refused. It took 6.0 s in the last run. |
| **At 3f0d30b9** | | | |
| All three hubs lose their disks, 0.5 s after a list's 202 | | **not within 900** | All of about 700,000 predictions were refused, and so was every question about the list. We do not know whether the list survived. |

While the 144 were away, each of the five lists was fenced, and named exactly that many hospitals as awaited. Of its 50,000 erasures 31,600 were complete, which is exactly how many had no absent holder.

## How it was checked

The layout was that of [the baseline](ten-storms-in-a-row.md#how-it-was-measured), with 36 machines, round trips of 40 ms, 1 Gbit/s at the hubs and 50 Mbit/s for each hospital. The storms drew on 3.2M of the 60M patients.
**Speeds vary between runs, and processors by up to a factor of two between machines.** The same fill took 663 s in the first run and 873 s in the second.

A power loss killed the programs and dropped their unsynced writes. At a hub it dropped only those of etcd, since the archive and the tables did not fit on that disk. No machine rebooted, so the rules for a rebooted site were not tried.

The check ran after each fault but the lost ledger, and the asker's shared one with the next. It asked these things of the clients' record.

- Every list and single erasure that got a 202 is complete with the right outcome, no state has gone back, and no time has changed since the last check.
- No prediction that began after a list's fence came from a version that was seen before the list was sent.
- Each hospital holds exactly the right ones of the patients whom storms can name and of those loaded singly. It holds a sample of the rest, and at least as many patients as it should. That is about 3.95M look-ups.
- Each hospital suppresses the records of 40 erased people, half of them from the standing requests.
- Six certificates verify, and their erasures name the right holders.

**Two checks are incomplete.** After the forty lists, no certificate came, as described below. And we lost the printed result of the check with the emptied hub leading, by our own mistake.
Its saved record shows that all 56 lists were complete with unchanged times, and that no old version was served. We do not know what it said of the hospitals' patients or of the certificates.

## What stands in the way

**A restart of most keepers costs a copy of the whole history.** The six were back 15 s after the fault, with all of it on their disks. But the leader names other keepers after two seconds without a quorum, and never takes a former one back.
Requests then waited while the new ones fetched about 190 MB each, at 2 to 4 MB/s. The old ones dropped their copies afterwards, so the next fault cost 92 s when they were named again.
It repeats on one machine with 11 sites, 1.5M erasures and lines of 5 Mbit/s. After four keepers were down for 10 s, the first 202 came 57 s after their return in both tries. After three it came at once.

**Returning hospitals are welcomed a few at a time.** All 144 said hello within 7 s, and the last was welcomed after 65 s. The leader sent at most about one part of a roster after each entry, which made 217 parts and 134 MB.
Its thread was busy nearly all the time, and for 30 s it welcomed nobody while the last 30 hospitals took turns.

**Forty lists take 3.6 s each, where twelve took 1.4 s each** [on the larger layout](where-the-storms-stand.md#every-run). The leader's longest step was 3.3 s, and a single erasure's 202 took up to 20 s. We did not trace this.

**Certificates of many different lists are slow.** One took 0.4 to 0.9 s, and four at once took up to 2.6 s. When 32 clients asked for those of 41 lists, all 41 got 503.
For a single list, 32 clients got 20 a second and no refusal. The likely cause is that the hub's one thread for proofs keeps the entries of only 250,000 patients open. We saw this once.

## The lost ledger

We killed the hubs and deleted their `data/`. All nodes then started with 3f0d30b9, which was newer than the question, so the sites restarted too. The status named the loss and the command, and we ran `tamsin recover` at all 400 sites 21 s after the fault.
There were 60.5M patients and 4.35M erasures. Times are seconds since that command. No program had ended by itself after 880 s.

| stage | from | until | what it waited for |
|---|---|---|---|
| The 393 other sites give back erasures and rosters, and vouch. | 1 | 413 | **One write after another.** An entry had three parts of rosters and 2.4 MB. It was built in 0.1 s and written in 0.6 s, which gives 200,000 patients a second. The writes took 327 s in all, and the leader's steps 85 s. |
| The seven keepers give back their copies, and vouch. | 410 | 752 | **Short calls, one at a time.** The keeper that we looked at had 144 MB, and sent five calls of 100 kB a second, on a line that carries twelve times as much. All seven kept that pace. The leader hardly took these calls until the other rosters were in. |
| The erasures are given to their holders. | 753 | not by 900 | **Reading the hub's database.** Each entry assigned about 16,000 erasures in a second, and half were left after 883 s. In a profile of 6 s, half of the leader's samples were in the threads that read ahead, and a fifth in the one that applies. |
| Predictions, requests and completions are back, and the sites give back their checksums. | | | We did not see this. |

The last run never reached the second and third stages, so we cannot say how much the changes gained. In it the rosters were nearly back after 485 s, on another layout.
The three stages ran one after another, and none kept a line or the leader's own thread busy.

The status counted erasures, patients and calls, and said how many sites were at each stage. A refused prediction gave the same text. But for over four minutes of the second stage only the count of calls moved, and nothing said how many were to come.

## Wrong guesses

- We expected forty lists or three dead hubs to be the worst cases. All three hubs cost 14 s, and six keepers that merely restarted cost five times as much.
- We first took the refused certificates for a limit of two a second. That holds only while each comes from another list.
- We expected the recovery to take 6 to 10 minutes, and allowed it 16. The keepers' copies and the assigning, which we had not counted, take longer than the rosters.
- A trial with 8 sites and 100,000 erasures came back in 30 s and passed the whole check. It said nothing about the time at full size.
