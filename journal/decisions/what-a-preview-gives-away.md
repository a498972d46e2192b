# What a preview gives away

*Overturned in part: a review now says whose number each linked identifier is, and a late link's draft names the hospitals that hold it, since
an officer had to approve it blind. Opening such a draft is in the audit trail. A list's review also [names each hospital that loses ten patients or more](a-list-says-whom-it-found.md).*

**The problem.** `P000016`, typed for `p000016`, erased nobody and showed a green "Complete". The old preview could not have warned of
it: it knew only this hospital's records, so a typing error looked the same as a patient of another hospital. The officer must learn,
before confirming, whether *anyone* holds the identifier.

That is a membership oracle. It tells one hospital that a person has been a patient somewhere in the region, with records from
intensive care, and the person need not have asked for anything.

| what it could say | for | against |
|---|---|---|
| Nothing until the erasure is complete | No oracle that is free to use. | The answer comes after an act that cannot be undone, and a mistyped id may be a stranger's. |
| Only the totals of a list | Sounds private. | It is not: a list of one says all. And the officer cannot mend a row that is not named. |
| Counts with noise | A real bound on what is learned. | "Probably found" is no use for a legal duty. |
| **For each row: found or not, how many hospitals, how many identifiers** | Catches typing errors, and wrong links: one person at 30 hospitals. | It is the oracle. |
| The hospitals' names, or the other identifiers | Convenient. | A hospital's name can be a diagnosis. No decision of the officer depends on it. |

We chose the fourth.

**What it gives away,** to someone who may erase and who knows or guesses an identifier: whether any hospital has enrolled it or one
linked to it; at how many; how many identifiers the person has; and whether their erasure was requested. Three things make that worse
than it sounds. An identifier such as `site-2|B-77120` names its hospital, so "found" all but says where. With two hospitals, a count
names the other. And patient numbers are often consecutive, so a range can be swept, 50,000 to a call. It gives no record, date or name.

**What limits it.**

- It needs the role `erase`. That role could always learn the same, and the holders' names too, by erasing the person. The preview
  makes that harmless to the patient, and so also quiet, which is why the next point matters. `audit` could call the old preview, and
  now has `/v1/erasures/find`, which says only whether an erasure exists.
- Each use is durable in the audit trail, with who asked and every pseudonym, *before* the hub is asked. If the trail cannot be
  written, there is no answer. So "who looked at this patient?" can be answered, and a sweep shows as a count.
- The hub sends the site counts only.

**What does not.** There is no rate limit: an honest registry has 50,000 rows, and any limit that admits one admits a sweep. The trail
is at the asking site, so it shows a hospital what its staff did, and shows the other hospitals nothing. A hospital whose operator is
dishonest can ask unseen. The hub sees which pseudonyms were asked about.
