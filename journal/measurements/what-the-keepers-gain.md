# What did the keepers gain, and what did the other fixes cost?

We timed 6881317d and 71574fee alternately, three times each, on an idle VM with 32 AMD EPYC cores. The second has the keepers, and also the new rules for charts, drafts, stored records and addenda.
We did not time those apart. The keepers alone took the leader's bytes in a storm from 61.3 to 17.5 MB, in one run each, so the gain in storms is very likely theirs.

Both networks had 40 sites and 3 hubs. On loopback the command was `tamsin-lab bench --hubs 3 --scenarios single,storm`, with 12M records and 3,000 predictions a second.
The regional runs gave `tamsin-lab bench --cluster` a federation whose nodes were 40 ms apart on 50 Mbit/s each, with 2M records and 1,000 predictions a second. The relay that delayed the packets is not in this repository.
No run refused a prediction or broke a promise.

| ms, in each run | 6881317d | 71574fee |
|---|---|---|
| regional storm of 5,000, complete | 5,083; 5,524; 4,982 | 2,223; 1,867; 1,904 |
| its acknowledgement | 3,011; 2,834; 2,917 | 1,100; 1,127; 917 |
| megabytes from the leader | 58.6; 59.3; 59.1 | 16.4; 15.7; 15.3 |
| regional single erasure, median | 510; 513; 512 | 550; 549; 556 |
| its p99 | 918; 708; 772 | 866; 915; 651 |
| a load meanwhile, median | 265; 261; 261 | 335; 337; 330 |
| loopback storm, complete | 751; 762; 811 | 662; 701; 757 |
| its acknowledgement | 476; 479; 522 | 272; 273; 292 |
| loopback single erasure, p99 | 69; 64; 74 | 62; 67; 71 |

**Safety costs round trips.** A single erasure takes 40 ms longer, which is one round trip: its completion is now reported only once the keepers have saved it.
A load takes 70 ms longer, which fits two: one for its enrolment, and one for its confirmation. Sites also used 17% more processor time during single erasures on loopback, and we have not looked for the cause.

**A storm is still far from its floor** of about 0.75 s. The leader's 15 MB alone take 2.4 s of its link, though not all of them precede the completion. Copies account for about 1.5 MB of them, so the next gain lies in the rest, which we have not broken down.
