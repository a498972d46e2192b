# Scoring a candidate without serving it

**The problem.** Whoever approves a switch should see how the candidate does on their own patients. A site has only its own part, and what would
serve is all hospitals' parts combined. Those parts owe something to patients, so an erasure must reach them too.

| option | why not |
|---|---|
| Score the hospital's own part | Not the model that would serve. A small hospital's own is far worse, and a poisoned part elsewhere would not show. |
| A second set of slots, versions and fences for the candidate | Doubles the bytes of every storm for as long as a candidate trains, and makes erasures wait for it, which they must not. |
| **Fetch the parts when somebody asks, and check afterwards that no erasure has overtaken them** | Chosen, and the only one built. |

A part travels as a *sample*, sealed like any contribution, with the log index of the last erasure that its site had taken in. A hub hands one on only while
no later erasure names that site. When the scoring is done, the site asks again about every sample, its own included, and gives no answer if one has been overtaken.
That is stricter than a fence: an erasure need only have been accepted. It needs no lease, no entry in the ledger, and no erasure waits for it.

The scored candidate has the name and the bits of the version that serves after a switch; `scoring.rs` checks that for `ridge` and `mlp`.

**The price.** An erasure at any hospital during a scoring voids it, so in a storm nothing is scored. Samples of more than 8 MiB are not sent, since leases would wait behind them.
