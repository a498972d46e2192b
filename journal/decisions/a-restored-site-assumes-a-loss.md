# A restored site assumes a loss

## The problem

After a restore of every node, the alarm depended on the order of the backups. If some site's was later than the hub's, that site showed a head which the ledger lacked, and the recovery raised `records_missing` and suspended the limit on age.
If the hub's was the latest, nothing happened. The shipped timer picks that order at random. [A lifted limit then came back and erased stays](../bugs/restore_of_every_node_revives_a_lifted_limit_and_erases_stays.md).

Both nodes knew that they were copies. Neither drew the conclusion, because each waited for a sign of a loss.

## The options

These were weighed by reading, and only the last was built.

| option | verdict |
|---|---|
| Every restored site assumes a loss | One restored site beside a sound ledger can name exactly what it lacks. Writing everything off there would hide real losses. |
| Halt, as for a lost head | It reuses the most. But there is nothing to give back, every hospital would stop for a lease, and the hubs would have to invent an epoch without evidence. |
| The site decides, from a flag in its welcome | It cannot know whether other hospitals have shown that nothing was lost, and the ledger would not name it as unsure. |
| **The survey decides** | The leader has heard every site, and knows which are copies. It needs no new event. |

## The rule

When a survey of a copied ledger ends, the leader looks at the sites that were emptied or restored and have no witness. If they could have been a quorum by themselves, nobody is left who would know of later entries.
Each of them then gets an unknown loss, and its trail's mark becomes stale, just as in a recovery. The alarm, the line `unwitnessed` and the suspended limit follow from those two.

We first used the survey's own test, which demands two witnesses in every quorum. Among three hospitals that is all three, so one emptied site would have had to write everything off although the other two had seen all its loads.

## What it costs

- A restore of every node from cold, complete backups raises the alarm too. Two older tests demanded that it does not, and now demand that it does.
- Copying every folder to new machines at once looks the same. The runbook says to move the hubs first.
- Plain copies of an earlier release's folders are exempt at their first start. Upgrades are often made or rehearsed on copies, and all of ours are. That release took such a copy for a move, so nothing gets worse, but a loss there stays silent. `tamsin restore` is never exempt.
