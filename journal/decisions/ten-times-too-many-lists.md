# What happens at ten times the lists that the leader can take?

**The aim.** Lists completed a minute should stay at 80% of the best rate, and the others should get a quick 503 with `Retry-After`. Nobody had measured that. [The script](../../tests/known_bugs/fixed/overload/ten_times_too_many_lists.py) has six hospitals send new lists of 50,000 without waiting for each other.

**The problem.** The leader already turned a list away if 16 were waiting. But on a busy machine, 600 lists that b0885af8 got within 30 s took 111 s to be answered, and the 154 that it had accepted could then not all be looked up within half a minute. By reading, there are three causes.

- A site records a list in its audit trail before the leader hears of it, and deposits that line in the ledger. So even a list that is turned away costs the leader and the keepers 0.8 MB.
- A site has memory for about five lists. The others waited up to 20 s for that, and not for the leader.
- A client that hung up and tried again put the same list in the line twice.

## The options

| option | why it was or was not chosen |
|---|---|
| The site asks the leader for room before each long list | It would add a round trip to every storm. |
| The leader tells all sites when its line is full | They would all send at once when it is not. |
| **A site asks for room only for a minute after it was turned away** | Chosen. The leader keeps the place that it has promised for 4 s. A refused question costs no line in the trail. |
| **A site refuses a further long list while it has 150,000 orders under way** | Chosen. That is less than its memory for them, so a refusal never waits for room. |
| The leader joins a repeat to the call that waits | It would have to make the receipts and the statuses twice. |
| **The site joins it** | Chosen (`site/src/accepting.rs`). A long list goes on if its client hangs up. The same list waits for it, and then looks its statuses up. It is sent only if the first has failed. |

## What it gains

These are three runs of the script at 9958cf60, on an idle machine of 32 cores, with a flood of 15 s. The hubs and the sites share that machine, and no line is slowed. Most ids of each list are held by nobody.

| | first run | second | third |
|---|---|---|---|
| The best rate, lists a minute | 183 | 171 | 174 |
| Lists sent; completed | 458; 54 | 428; 61 | 436; 59 |
| Their rate, as a share of the best | 87% | 105% | 103% |
| A refusal, median and p90, s | 0.03, 0.09 | 0.03, 0.08 | 0.03, 0.08 |
| The longest time without a single erasure's 202, with the client's pause of 1 s | 1.7 | 1.6 | 1.6 |

The best rate comes from three senders in 6 s, so it is no true peak. On a busy machine, one run reached only 68%. We did not time the earlier commit on the idle machine, nor each change by itself, nor 400 hospitals.

## What it costs

A hospital that sends over three full lists at once gets 503 for the others, although the leader might have had room. The commands and the Python client send those again.
