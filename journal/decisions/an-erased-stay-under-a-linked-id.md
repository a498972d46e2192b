# What happens to a stay that matches an erased one under a linked id?

**The problem.** Two bugs erred in opposite ways. A site [kept an erased stay](../bugs/erased_stay_is_stored_if_its_table_precedes_the_merge.md) if its table came before the merge. A successor [dropped a stay](../bugs/successor_drops_the_right_copy_of_a_stay.md) that nobody had erased.
In both, the site took "I have it already" as the answer to another question: was this copy there when the office erased the other?

**The rule.** A copy that is known to be older than the erasure remains. One that comes after both the erasure and the link is suppressed. Any other is stored, left out of the model, and put in a draft. Only a cancellation takes it back.

## How the site compares two stays

A stay's id is a hash of its patient and its encounter, and no id is ever written. So the comparison needs a *name*, which is a hash of the encounter's id alone, and that must outlast the erased stay.

| option | why not, or why |
|---|---|
| Look at the merged ids' stored stays when the merge comes | This was our first guess. The stored copy has a name, but the erased stay has none any more, and neither hash follows from the other. |
| Keep the name in the erased stay's frame | It is lost with `data/`. |
| Give every stay an alias that is made from its name | A successor would inherit it. But every stay's certificate would count two ids, a limit on age would write twice the erasures, and hubs would see that two patients' stays share an id. |
| Try each new stay on each patient who has an erased one | It needs nothing stored. But it is a hash for each pair: 10¹⁰ for a full resend of 100,000 stays at a site whose limit on age has erased as many. |
| **Keep the name in the audit trail** | The trail has a second copy, and no certificate changes. |

The last two were built. The search serves only where the trail has no name, which is for the erasures of a predecessor or an earlier release, and only for up to 1,000 patients.

The trail also gives the order. Before a load stores a new stay whose name is erased under another patient, it notes that *latecomer*. Latecomers are few, so the site can ask about all of them every ten seconds, and so finds links that other hospitals have made.
Looking from the erased stays' side would have meant asking about every patient whom a limit on age has touched.

## What the site does with it

| option | why not, or why |
|---|---|
| The merge erases the copy | A stay that was filed under Bob is erased and loaded under Anna. A wrong merge of the two, by a token that may only load, would then destroy it for good. |
| A draft, and the copy stays in the model | That is enough for the copy of an erased patient's stay, which may be a stranger's. Here the office has asked for this very stay of this very person. |
| Set the whole patient aside | The ledger can do that already, but it would take their other stays out too. |
| Hold every match, also copies that were there first | It needs no latecomers. But erasing the wrong one of two copies is ordinary work, and would always take the right one out of the model. |
| A successor refuses the load | One stay would stop a whole export, and nothing but its erasure would end that. |
| **The frame keeps the stay's rows apart** | Frames did that already for rows that were given up. For training it is a correction, and an audit needs no change. |

Only the last was built. The frame itself says which stays are set aside, so a start trains on none. The drafts are the truth, and each start and each load brings the frames in line with them.
Like any correction, setting aside has no fence. The approval is an ordinary erasure, and has one.

## When a successor is in doubt

The ledger says whom the old site holds, but not which of their stays. So a successor is in doubt if the old site has had both ids, whichever of the two sites erased the stay.
At first its own erasure left it in doubt only until it had any record of the other id. That still dropped the right copy of a patient whose stays came in several tables.
To doubt whenever the old site has the copy's patient would store every erased stay of a new emergency number again, for as long as the successor lives.

## What is left

A successor or an upgraded site [misses a copy](../../tests/known_bugs/stays/inherited_erased_stay_returns_in_other_capitals_before_the_merge.py) whose id is short or spelt otherwise, and one that was stored before the upgrade. Trying the usual spellings would make the search 60 times as long.
The next load of such a copy has its id, finds the erased stay, and opens the draft. It cannot tell a copy that an earlier release's erasure had spared, so that gets a draft too, once.
