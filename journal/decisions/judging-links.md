# Judging links

**The problem.** Until hospitals could number their own patients, the synthetic ones gave each patient one id everywhere. No test
could then tell erasing a person from erasing a string, which is how a stranger with the same number came to be erased.

## The population

`--linked` changes the ids and nothing else: the same people have the same records at the same hospitals. Each hospital counts its patients
from 100000, so nearly every number is also a stranger's at every larger hospital. Random numbers from a small range would have collided
only sometimes, and a bug that ignores the system would have needed luck to show.

That also settles what the benchmark compares. A linked patient has more holders than the average one, and the default population has
20% of such patients, not 30%. So `--linked 0.3` is set against `--shared 0.3`, and the report's `holders` shows that the work was the same.

## What is promised, and how it is judged

| promise | how a record shows it broken |
|---|---|
| An erasure covers the whole person, under the same promises. | A patient of the population is one patient to the judge, whatever their ids. They are erased by one id and asked about by each hospital's own, so `fenced`, `exact`, `never-early`, `gone`, `suppressed`, `certified` and `twin` apply as they stand. |
| A link that was confirmed before the request is in its person, directly or through others. | `whole-person`: the other id is stored after `accepted`, or held after `complete`. Also `never-early` and `certified`, for its holder. |
| Linked ids have their own erasures, in the same state. | `whole-person`: one shows less than another has shown. `same-id`. |
| A link that races the erasure, or is late, opens a request or a draft. | `late-link`: the other id is stored once both were confirmed, or held in the end; a client that may not erase is told of no draft; the draft is not listed. |
| A link can be withdrawn until either end is erased. | `whole-person`: 200 after that, or 409 before. `nobody-else`: the other end is suppressed or gone. |
| The same value in two systems is two people. | `records-kept`, `same-id` and `twin`, since all numbers collide. |
| "Nobody held this id" is its own outcome. | `outcome`. |
| Links survive whatever requests survive. | All of these hold across crashes, lost disks and recoveries. A site that is left out excuses nothing, since [other members have copies](../bugs/fenced_request_dies_with_one_site.md). |
| Links change no model bit. | `twin`: the twin is told of no link. |

Asking for a linked id would erase it, and so hide a lost link. The clients therefore look first, and ask for only three in ten.

## A link made while the request is left out

*The allowance that this section describes is gone, now that every member keeps every request.*

A run with `recover-without-site` broke `late-link`, and the test was wrong. Site 3 alone kept a request, and a recovery left it out. A link to
the erased id was confirmed meanwhile with no draft, since the ledger knew of no erasure. When site 3 returned, the link became a draft, and the
record shows it listed at both sites. [A request that returns follows no later link](../../docs/guarantees.md#if-the-ledger-is-lost), but the
clients and the judge still expected the other end to be erased.

The judge now lets the other end wait only if all of these hold:

- A try at the link overlapped the absence of the request's only known keeper. The backup may have lacked the request, and no other site had
  confirmed it again.
- The sender's first list of drafts after the return shows the draft, beside any that a reply had announced.
- The other end's own request is not yet confirmed, and the final checks have not begun.

The clients ask for the other end when they see its draft, so the twin stays exact. Without a draft they treat it as any linked id, and a lost
link breaks `late-link` as before. Excusing every link of that period would have been shorter, but would hide a link that the recovery drops.

## What it found

- **Approving one draft erased the other ends of all drafts to the same person.** It was found by reading, while writing these rules, and is
  [fixed](links-in-the-ledger.md#what-the-simulator-found). Ten seconds of faults on the build before the fix break `nobody-else` 24 times.
- **`fenced` went back to `accepted`, and this is [fixed](../bugs/fenced_while_linked_id_serves.md).** A recovery left out the only site that knew of a link, and both ends were erased and fenced
  meanwhile. When the site brought the link back, both showed `accepted` for a moment. [The guarantees](../../docs/guarantees.md#if-the-ledger-is-lost)
  allow that, but the judge does not: `forward` has no such exception, so a run with `recover-without-site` can fail on it.

That was the only violation in 13 runs of release builds, ten of them with `--linked`, on a busy 32-core VM: twelve with 4 hospitals and 120k records,
and one with 40 and 2M. Five had every kind of fault that their hubs can survive.

## What it does not see

- Withdrawals, and links from a client that may not erase, go only to site 1, which no recovery leaves out. A withdrawal that only an absent
  site remembers protects nobody meanwhile, and the clients could not know whom the twin should hold.
- For an id that is linked during the run, `fenced` rests on the checkpoints that its certificate retires, and on the twin. Only the
  population's patients have a census to reason from.
- Forms of ids, the limit on a person's size, FHIR links, previews and second approvers are tested without faults.
