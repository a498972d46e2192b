# What may answer when no lease does?

A site that is cut off cannot hear of an erasure, so at 6881317d it refused every prediction from 4.7 s after it last heard the hubs. With the hubs away for five minutes, an
intensive-care unit had no risks for 297 s. A longer lease hides an election, but not an outage, since a cut-off holder would serve an erased patient for as long.

## What answers

| option | AUROC on real records | why not, or why |
|---|---|---|
| the site's last model, with a warning | 83.0 on source A, 86.5 on B | It breaks `fenced`. |
| the site's own shards | not measured | Its own patient can be erased at another hospital. |
| a score of five vital signs | 61 to 65, in an earlier study | It needs no records, but is nearly useless. |
| **the default learner, trained on the other source** | 78.6 on A, 82.6 on B | It owes nothing to any patient of the federation. |
| the same, shipped with Tamsin | the same | A federation that loads PhysioNet's records could then never erase them. |

Installing from 15,033 `.psv` files took 4.6 s on a very busy machine, and from Parquet 3.6 s, checks included. Both forms of the same records gave the same version. The file has 312 kB, nearly all of it the marks below.
With the only hub killed for 305 s, a site with a standby answered all of 11,795 predictions, and its neighbour without one refused 11,442 of as many.

## Keeping the federation's patients out

- **Ids alone** were the first idea. The ledger knows every id that is held or erased, at any hospital. But a de-identified export of the hospital's own records is the likeliest mistake, and it has new ids.
- **A hash of each whole stay** misses a stay that was cut short, or that arrives an hour at a time.
- **A hash of each hour** is 38 times as large, and hours with a few vital signs agree by chance.
- **A hash of each stay's fullest hour,** if that has twelve values, was chosen beside the ids. It recognised 5,635 of a site's 5,695 stays from A and 5,359 of 5,550 from B, and took no stay of one source for a stay of the other.

The order can also be reversed, with the standby first and the load later. So the standby keeps its marks, and the site refuses such a load. Disabling the standby instead would need a note that survives an emptied `data/`.
The price of the checks is that a standby cannot be installed during an outage.

## What the status says

We first meant `serving` to be true while a standby answers, since it was documented as "a prediction would be answered". But programs, our fault tests among them, read `serving` without `records_missing` as
"this site has caught up", and an emptied site with no hub would have passed for whole. So `serving` stays with the federation's model. `/readyz` answers 200, or a load balancer would take the standby's requests away.

`min_serving_share` could have gone on refusing. We chose one rule, that the standby answers whatever the federation's model would refuse, since a hospital that installs one has said that it prefers a marked risk to none.
The cost is that a hospital with both gets the standby where the base would have been better. A removed hospital's standby does not answer, because that site is promised to serve no client.
