# Which of a restored trail's calls has the ledger lost?

**The problem.** After a restore, a site [shows the hubs the links and withdrawals](../bugs/withdrawal_that_the_trail_remembers_is_dropped.md) that only its audit trail has. Independent tests found that it guessed wrong both ways.
It took its own restore for a loss of the ledger's, and so put sound links in doubt. And it kept the sign of a restore only in memory, so one restart made it show nothing.

| option | why not, or why |
|---|---|
| Compare each call with what the ledger says now | A difference may be another hospital's later word. This is what had failed. |
| Write the ledger's head into the trail after each call | It is exact, but needs a second event and a second sync for each call, and says nothing of older trails. |
| Show every unconfirmed call at every start | A call that a crash cut off would become a draft and a trouble. |
| **Go by the ledger's own record of the event** | [Each answer already waits](an-answer-waits-for-its-events.md) until the ledger has a deposit or a mark of its event. |

Only the last was built.

**The rule.** A call is lost only if the ledger has no deposit of its event, and no mark that counted it. The site makes no deposit and no mark until it has shown those calls, so the evidence outlasts any restart.

A mark passes over events that are merged after it. The trail then has more events up to the mark than the mark counted, and the events that no copy had before count as lost.
Events that a gap had taken look the same, so a gap's line keeps the mark that revealed it.

Each copy notes the events that return to it in the commit that adds them (`office/src/returns.rs`). It drops the note once the comparison has succeeded. Earlier releases pass over that table.

**The cost.** A restored site whose trail has links or charts answers those with 503 too, until it has compared its trail.

**What is left.** These rest on reading, and have no test.

- A call can be answered without its deposit or mark, if the hubs fail just then or the quota is spent. If the site is restored before it has made up for that, the call counts as lost. At worst that leads to a draft.
- A site with a mirror may lose both copies of its trail, and merge an abandoned trail at the same start. If it has lost more events than it gains, the mark shows no surplus, and the merged links are not compared.
