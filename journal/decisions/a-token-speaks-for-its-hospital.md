# What may a data feed say of other hospitals' patients?

**The problem.** At 6881317d, one hospital's `load` token linked two strangers of two other hospitals, and one erasure took both. It withdrew their right link, and another erasure was complete though half done.
It could also [test guesses](../bugs/load_token_still_learns_who_is_where.md) at who is where, through `still_linked` and through the limit of 64 identifiers.

**The choice.** Such a token names only its own hospital's ids and shared numbers, and a regional index has the role `index`. That alone closes little, because the same harm can be done through shared numbers:
link two national numbers, and the charts that have them are one person. So the ledger marks the token's links as *limited*.

## When to judge a link that joins other hospitals' charts

These options were argued, and only the last was built.

| option | why not, or why |
|---|---|
| Allow a chart only one shared number | Honest charts have a national and an insurance number. Where all ids are shared, no feed could report a merge. |
| Make a draft when the link is sent | The sender links two numbers before the other hospitals do, and nothing is ever judged. A draft in the reply would also tell it that both numbers are known elsewhere. |
| Judge at every later link and enrolment | It adds a walk through the person to every load. |
| Judge when somebody is previewed or erased | A link does nothing before then. The order of links does not matter, and the sender learns nothing. |

For each hospital, the leader leaves out the links that only that hospital's feeds have sent. If two of the remaining parts are known to other hospitals, the erasure does not cross to them, and leaves drafts.
Two hospitals that give their charts the same two numbers confirm each other, and cause no draft. A patient who has one number at one hospital, the other at a second and both at a third does cause one. That is the price.

The mark is a remark beside the link, since a stored link has no room for it and remarks already outlive the ledger. It costs one more remark for each pair. A ledger with no such mark skips the walk.

## Withdrawing

A withdrawal used to take back every list on a pair, and barred the pair for everyone, even if it had never been linked. A feed's withdrawal now cancels only limited lists of its hospital, and bars other lists only for that hospital's feeds.
We first meant to go by the token's name. But a token is renewed under a new name, and could then not have corrected its predecessor.

The earlier page feared that a filtered `still_linked` would leave a feed unaware that two strangers are still joined. It is still told when its own hospital has said so of its own chart. It is not told of other hospitals' links, which it could not change anyway.

## The limit

Counting the hospital's identifiers within the whole person still leaks: put 32 on one number and 33 on another, and the refusal says that the two are linked elsewhere. So the count follows only the feed's own lists.
Hospitals can then exceed 64 together, as with a placeholder that all of them use. An erasure of such a person follows no limited link.

One leak stays on purpose. The leader walks through a person while it does nothing else, so all hospitals together may join at most 1,024 identifiers, and that refusal depends on others' links.
A feed can get that far only by chaining at least 16 groups through numbers that others have linked.
