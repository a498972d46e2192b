# A score that outlasts a restart

**The problem.** A site refuses predictions by [what its missing members are worth](what-members-are-worth.md), and it kept that score in memory only.
[An outside test](../reviews/outside-test-of-worth.md) restarted a site in a storm. Its members were worth at most 0.5 points, yet two hospitals refused for 13 s, until it had retrained. With a model of three days, that would be three days.

| option | after a restart | why not |
|---|---|---|
| memory only, as before | refuses until the members are back | the fault itself |
| let the other hospitals' scores vouch | answers | It answered five points worse in that test. |
| have the hub send the site its own last report | answers, if the hub has stayed up and has not emptied the site's slot | A power cut at a small federation takes both, and a slow restart loses the slot. |
| save one bit, "they were weak" | answers if the members were weak | Worth is pooled over hospitals, so it needs a second rule for reports without a score. A restart with strong members would still stop three other hospitals that lose nothing. |
| **save the score** | decides as it did before | see below |

We had refused the last because it keeps something of an erased patient on a disk. That weighed too little what the something is. A score is sixteen means, rounded to a tenth of a point, and two counts of three significant bits.
Every other hospital and the hub already have it, and keep it until the next. It is neither a record nor a checkpoint, and no risk depends on it: the weight comes only from the scores inside checkpoints that are in service.

The file is `data/score`. It is keyed to the model spec and the layout, so a damaged file or one of another model reads as no score, which errs towards refusing. For the same reason it is not synced.
It is overwritten when the members are scored again. A hospital that has shrunk to 200 patients would never get another score, so there it is deleted.

**What is left.** A site that has lost `data/` has no score, and no members to score either.
