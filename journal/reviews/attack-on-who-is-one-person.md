# An attack on who is one person

A reader who had seen none of the authors' reasons attacked the four rules of [identifiers](../../docs/identifiers.md): a shared number is only evidence, a token speaks for its own hospital,
one check of ids serves every door, and a chart whose draft waits adds nothing to the model. Each case used three hospitals' real processes through the public interface.

## What held

- A chart stayed out of the model through a restart, a site's backup, a reboot of all nodes, an old hub together with an old site, a lost ledger, and the upgrade from 6881317d.
  The version was each time that of a federation without the chart, the audit passed, and no prediction in between came from the version with it. Cancelling the draft brought the old version back, also after another lost ledger.
  That was run with `ridge`, and but for the upgrade with `mlp`.
- Charts' numbers and tags came back from a lost ledger, and then told a true match from a stranger.
- A `load` token could not name another hospital's id, or join two other charts by a link, a merge, or a chart whose own id is a number.

## What broke

| what happened | cause | what was done |
|---|---|---|
| An admin's late link erased a third hospital's stranger, over a feed's link | A late link is approved as a new request, which was judged without the person whose erasure it continues | The waiting id stands for the erased person's holders |
| A late chart without a date of birth led on to a stranger | The same | The search counts what the erased charts had stated |
| He had her number by mistake and was erased. A later link of hers to her own number erased her at once | The number was erased with him, and was then taken for proof | Such a link or chart waits for an officer |
| After that, her own request left her second chart behind, with no draft | Cancelling parted her charts from the number, and so from each other | Her erasure makes a draft for each such chart |
| Two charts that contradict each other were erased as one, if one had the number by a link | Tags can be compared only on a number that both charts carry, and "not compared" was read as "agree" | It is a draft, unless the number is the hospital's own |
| A chart that was merged by a mistyped number was erased at the owner's request | A retired chart states no date of birth, so it contradicted nobody | Its survivor's tags speak for it |
| With `load` tokens, matching charts were sometimes left as drafts | The search for a feed's bridges skipped charts' numbers, so the order of the pseudonyms decided | It follows them |
| `999-99-9999` or `-1` joined strangers if it came first in a link, or in a hospital's system | Its place was taken to show that it was a chart's id | A filler is linked only if records lie or lay under it |
| A feed barred another hospital's list, by withdrawing it first or by filling the pair with 96 lists | All hospitals' lists share one pair's withdrawals and limit | Its withdrawal binds only its own hospital, and a full pair is skipped if the list is joined without it |
| A draft that opened again bore the name of the officer who had cancelled it. Three of 2,000 further simulator seeds showed that | The word was copied whole | It bears the new requester's name |
| A declared national number was dropped if it was typed `MB`, or written `412345.0` | FHIR's type overruled the declaration | The first is kept, and the second refuses the export |

Most of these have one cause. Each rule was right for one erasure of charts that were all there before it, and forgot what it had known once something came later.

## Choices

**Links and tags.** Tags that do not depend on the number would make any two charts comparable, but hubs could then sort all patients by sex and birthday.
Making every uncompared chart a draft would undo a regional index, which links the record numbers that FHIR charts carry. So a chart says which of its numbers its own hospital gives out, and only those stand for it unchecked.

**Two first tries failed.** Reopening the cancelled drafts of her number showed them on his erasure and not on hers, so her erasure now makes drafts of its own.
Counting every erased neighbour's tags failed 123 of the simulator's 1,000 seeds with charts: a sibling's erasure had taken the family's policy number, and then kept a true match from being erased.
Only a late link, merge or personal number counts now.

**Seed 100010865 looked like charts set aside for good.** They lay behind a waiting draft, beyond a link that the simulator's model lets the ledger follow or not. The ledger followed it, and the last check assumed that it did not.
That check now takes the ledger's choice for such links, and is still exact.

## What stays open

- A link that 6881317d made of a mistyped number still erases the stranger, and loading only the corrected export does not list it.

Its other findings have pages of their own: [a mistyped number that was erased with its carrier](../decisions/whose-number-is-it.md), and [a feed's links between two shared numbers](../decisions/a-feed-knows-only-its-charts.md).
