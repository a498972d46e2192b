# What is still open about drafts

This was the list after the first rules for drafts. [All but the deliberate merge have since been fixed](../reviews/verdicts-on-drafts.md).

**An erasure is `complete` while a true match waits in a draft.** Only `drafts` and the alerts show it. Since [a match needs a date of birth](chart_without_traits_is_erased_with_stranger.md),
this happens more often. Holding the completion back changes what the simulator and both judges of histories expect at the end of every run. The order was chosen because a stranger's
erasure cannot be undone, while a waiting chart is out of the model.

**A mistyped number is erased with the chart that carried it,** so its true owner's later records under that number are suppressed. Refusing such a load was weighed, but it would also refuse
every table that still has the erased patient. A fix needs a state between erased and unknown, in which records are kept and set aside. In 288 random families of charts, six had a second
chart erased in this way, under an id that another chart had carried as a number before that second chart was sent. The search flagged nothing else.

**Wrong links that an earlier release made are still followed,** since the ledger does not say where they came from.

**A mistyped merge that hits another chart of the same hospital is followed.** That is [deliberate](mistyped_merge_erases_stranger_elsewhere.md).

An independent test of these fixes found three further ways, which the previous release has too:

- A mistyped merge on a chart that states nothing, and is itself merged into the patient's, reached a stranger at another hospital. It was not tried again after merges needed a date of birth.
- A request for a number opens the cancelled drafts of its charts again, but not those of its links.
- After a recovery, the id of an approved draft can go to the next draft of a split list.
