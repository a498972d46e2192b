# How far does a data feed's link lead?

## The problem

[The first rule](a-token-speaks-for-its-hospital.md) stopped an erasure where one feed's links joined two parts of a person that other hospitals know. With one such part it stopped nothing.
So a feed that linked its patient's number to a stranger's had the stranger erased at another hospital. A test tried three shapes of that mistake, and all three strangers were erased.

A feed could also block others' links between two numbers. It could fill their pair with 96 lists, or withdraw the same list first while a hospital was unheard.

The cause is the same. What a feed said of two shared numbers counted as a fact about those numbers, although a feed knows only its own charts.

## The options

These were argued, and only the last was built.

| option | why not, or why |
|---|---|
| Refuse a feed's list that names none of its charts | It adds a made-up chart. Where ids are shared, an honest merge that comes before its records would be refused. |
| Never follow a feed's link to another hospital | Every patient of two hospitals would need an officer. |
| Count every shared number as known elsewhere | A chart with a national and an insurance number would always leave a draft. |
| **Follow it there only from the chart that was asked for, by that chart's only number of the system** | That is the one thing which the feed can know. Charts that agree in a stated trait need no such rule, since the hubs have compared them. |

All three strangers now stay, each with one draft. An honest chart with two kinds of number, asked for by an old record number, is still erased everywhere with no draft.
The price is a draft when a request names a number that only the feed knows, or when a feed merges two shared ids and another hospital holds the second.

Hubs see systems only as keyed tags, so they could not tell a hospital's own id from a shared number unless records lay under it. The site now says which systems are its own. That costs one more remark on each pair with such an id.

Blocking ended in two ways. A full pair always has room for the list of just its two ends, which is one list however many send it. And a list that only other hospitals' feeds have withdrawn is written under a hash of its own.
It used to be restored instead, which a ledger in doubt could not risk, since that would also overrule an officer's lost withdrawal.

## What no design can tell

A feed can make any shared number its own chart, by loading one row under it. From then on a dishonest feed sends exactly what an honest one does, and must be treated alike.

- **A chart is linked to one number of a system, and that is a stranger's.** A link has no date of birth to compare. Not following it would leave every true match to an officer.
- **An erased chart is linked to a number.** If that is true, promise 66 takes the number's charts out of the model. The model then changes only if some hospital has such a chart, and the feed can read its version.
  Each guess leaves a draft in the token's name.
- **A link is sent that an officer has withdrawn.** Promise 40 forbids making it, and promise 37 forbids confirming a link that is not made. So the reply must differ from that for any other link.
