# Which sites should get no new lease?

**The problem.** A fence waits for every site that holds a lease. One hospital whose line dropped packets of over 1,200 bytes could still dial and ask, so the leader kept granting, and every erasure of the federation waited 27 s for as long as the fault lasted.
The site refused every prediction meanwhile, and was listed as online. A site that was frozen for 4 s in every 4.7 made erasures wait up to 4 s, again for ever. A dead site costs one lease.

**What makes a rule possible.** A new lease covers only versions at or above the newest watermark. So it is of no use to a site that has not left the older ones, and withholding it costs that site nothing as long as its next signature ends the refusal.

**The rules** (`hub-rules/src/laggards.rs`).

1. A site that has signed nothing for a second, since half of the sites signed for a watermark that it lacks, gets no lease or renewal. Any newer signature ends that, even one that is still behind.
2. A site that keeps falling silent gets leases of one second. It cannot predict while it is frozen anyway, and it gets a lease as soon as it wakes.
   That was a wrong guess for [a running site on a flapping line](../bugs/running_site_on_a_flapping_line_refuses_most_predictions.md), which now says that it was not frozen.

| debug build, four or eight sites on loopback | before | after |
|---|---|---|
| large packets dropped, lease of 27 s, from 40 s after the fault | 27 s each | 0.2 s at most, in 33 erasures |
| frozen for 4 s in every 4.7, lease of 5 s, from 10 s after the fault | median 2.2 s, worst 4.1 | median 0.17 s, worst 1.1, at a load of 800 |
| every sync of a site that holds none of the patients takes 3 s | 0.09 s | not run again |

We ran the first row once more after the rules had been joined with the round of bases and the handover of a replay. From 40 s after the fault, 34 erasures took 0.1 s at most, and the site was listed as lagging.

**Options.** We rejected these by working through cases, most of which are now tests in `hub-rules/tests/leader/laggards.rs`. We built none of them.

- *No lease while any signature is overdue.* Under steady erasures a site on a narrow link is always a little behind, and would lose its lease for good. So progress counts, and not distance.
- *Counting from when the watermark rose.* That blames all sites for a leader's full line, and the last in turn for the fan-out. So the clock starts when half have signed, or when the fence has passed.
- *Having the site confirm each grant.* With the wrong MTU a small renewal gets through ahead of each welcome, so that site would have confirmed them.
- *No lease at all for a site that stutters.* A site that has caught up must get one at once, and it catches up at every waking. A brief lease gives both.
- *Brief leases after a single absence.* After an ordinary outage, the site would then refuse predictions in the next change of leader. It takes two.

**The thresholds.** One second of grace adds that much to the one lease that the fault costs. A brief lease must outlast 200 ms between askings, 150 ms between writes and two round trips, so 500 ms is too tight on a 40 ms link.
An absence counts from two seconds, since a shorter one costs little more than a brief lease. Absences must exceed the time between them by five seconds, and silences of all sites at once do not count, so that an overloaded machine seldom shortens a lease.
At first a site had to be steady for up to 15 s, which is what the table was measured with. We cut that to five, since a site that has had two outages should soon outlast a change of leader again.

**Wrong guesses.** We expected a site's slow disk to be a third case, but a site sends its signature before it saves. Brief leases also make a site lapse and join again far more often, and a lapse used to forget its signature, which the site does not repeat. The leader now keeps it.

**What remains.**

- A site that signs every few seconds, and is heard in between, looks like a narrow link. Erasures wait for it.
- A site that stutters still delays the erasures of the first second of each pause. One that runs for as long as it pauses keeps whole leases.
- If two versions in a row take a site over a lease together, it can refuse predictions up to half a lease sooner than it used to. It is served again at its next signature.
- A new leader knows nothing of a stutter, so the site gets one more whole lease. A stalled site that has lapsed gets none.
