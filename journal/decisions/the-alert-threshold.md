# At which risk does a hospital alert?

**The problem.** A card with a risk of 26% was `info`, on the reasoning that alerts are each hospital's decision. But a hospital had nowhere to write its decision, and no help in making it.

**One setting, at the site.** An explained prediction carries `alert_threshold`, so the card and every other client alert alike. The reasons needed nothing new: `?explain=true` computes them
under the same lease as the risk, and the site keeps neither.

| indicator of a risk that reaches the threshold | verdict |
|---|---|
| `info` until a threshold is set | The fault would stay for everyone who does not find the setting. |
| Always `warning` | A high risk would look like a low one with one unreadable result. |
| Always `critical` | An upgrade could make an EHR interrupt its users, in 18% of the hours below, at a threshold that nobody chose. |
| **`warning` at the default of 0.03, and `critical` at a chosen one** | Chosen. A doubt never lowers it. |

**The suggestion** is the threshold with the highest utility of the 2019 PhysioNet challenge, which already prices a missed sepsis against a false alert. A fixed sensitivity would ignore the nurses' load,
and a fixed number of alerts the patients. These figures were measured at 448a45db, where the design comes from, with `ridge` and 4,849 held-out stays of one PhysioNet hospital system:

| threshold | utility | sensitivity | hours at or above it | alerts per bed-day |
|---|---|---|---|---|
| 0.03, the default | 0.453 | 66% | 18% | 0.58 |
| 0.027, suggested | 0.457 | 70% | 21% | 0.65 |

The utility's interval is ±0.04, so the peak is flat, and the choice belongs to clinicians.

**An alert is a crossing.** Counting every hour at or above the threshold would give 4.3 a bed-day at the default, seven times what a nurse would get. Hours without a record count as time in bed.
A client that scores more often than hourly can see more crossings, and one with a snooze fewer.
