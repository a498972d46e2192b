# What keeps an erasure open when its own holders are done?

**The problem.** A completion never changes, and it was reported [while a likely match waited in a draft](../bugs/erasure_completes_while_a_match_waits.md), or [while a hospital was unsure](../bugs/not_found_while_a_hospital_is_unsure.md).

**The rule.** The purge and the completion wait for three things: a draft that would erase records which nothing contradicts, another erasure of a joined identifier or of such records, and an unsure hospital if nobody was found.

## Which drafts count

| option | why not, or why |
|---|---|
| Every draft | One typing error at another hospital would keep a plainly finished erasure open, and so would a number under which nothing is stored. |
| Only those whose link came before the request | A slow model keeps an erasure open for days, and a link of that time is as good as any. |
| **Those that would erase records, unless the chart contradicts the patient's** | It needs one comparison for each draft. A link is never overruled by a contradiction, since it is somebody's word. |

We first let any contradiction with any chart of the person count. Two of 200 simulator seeds with charts then completed while the same person's chart waited. We did not trace them, but an officer there may approve a stranger's chart into the person, and that chart contradicts every true one. A chart that agrees with one of the person's now always counts.

## Where it is judged

We argued these, and built only the last.

| option | why not, or why |
|---|---|
| The leader writes an event that releases each erasure | It would have to poll every held erasure, and the event would need copies for a recovery. |
| A table of the drafts that hold each erasure, kept up to date | The leader writes a person before the questions that the same entry puts, so an erasure without holders would have completed in between. |
| **Judge as each entry ends, and again when something near the person changes** | Nothing is stored but the set of held erasures. The search has the usual bound, and one that runs out rules nobody out. |

The rule begins with the second vocabulary, so earlier entries complete what they did then. An erasure that a lost history had completed is never held, or its certificate would not come back.

`purged_at` is still the time at which the last holder of the covered identifiers attested, because a certificate proves that time. So it can be earlier than the decision that let it be reported, as it already could after a roster was unknown. That was a wrong answer, and is [fixed](../bugs/held_purge_is_dated_too_early.md).

## What clients see

The status has no new field, since the previous release must read it. An erasure that is `fenced`, waits for no hospital and names drafts is waiting for a decision. The command and the Python client stop waiting there. We first had the hub end its wait too, which [broke a promise](../bugs/waiting_lookup_returns_early_beside_a_draft.md).
The alerts for drafts and for open erasures already fire after 4 and 48 hours.

The fault tests left one draft undecided on an erasure that was still open. They now decide that one too, and leave a further draft once the person is seen complete.
