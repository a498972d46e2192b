# Restarted keepers are replaced by empty ones

**Found by.** An outside test at 400 hospitals and 6.2M erasures.

**How it showed.** The leader and six keepers lost power, and were running again 15 s later with the whole history on their disks. Every request was refused for 70 s all the same. Nothing was lost.

**The cause.** Without a quorum, keepers are replaced after two seconds, which is less than any restart. The new ones had 190 MB to fetch, and every reply waited for that. Nothing ever named a former keeper again.

**The fix.** While the keepers that are not far behind are no quorum, each one that is far behind gives its place to a sound hospital that is not (`take_back` in `hub-rules/src/recovery/naming.rs`). Far means more than 65,536 changes.
A former keeper drops its copies only once all the present ones have them, so it still has the history for as long as that helps. Any choice of keepers is safe, because each goes through a handover.

| option | why it was or was not chosen |
|---|---|
| Wait longer before replacing them. | Keepers that stay down would cost that much more, and no wait fits every restart. |
| Always prefer whoever has saved the most. | A keeper that comes and goes would cause two handovers each time, although no reply waits for it. |
| **Exchange them only while replies wait.** | Chosen. |

**The test.** `keepers::keepers_that_return_with_the_history_take_back_their_places_if_replies_wait_for_it` in `hub-rules/tests/leader`.

**The cost.** One more handover. If four keepers stay down, replies still wait until new ones have fetched the whole history, which took 70 to 90 s at that size.
