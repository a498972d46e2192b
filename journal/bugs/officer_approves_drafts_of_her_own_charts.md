# An officer was the second person to her own charts

**Who found it.** An independent test of access and stress.

**How it showed.** An officer with a limit of 3 gave 61 charts one number. A colleague erased one, and she approved the other 60 drafts.

**The cause.** The author of a question between two charts was whoever asked for the erasure.

**The fix.** Where a second person is demanded, the site asks the hub who gave either chart the number (`Query::ChartAuthors`). Those approve only within their own limits.

**What else was weighed.** The site's own trail does not know what the same name has sent at another hospital.

**What it costs.** One more question for each such approval. Under a hub of the previous release, everybody counts as an author. Whoever sent the dates behind a retention draft is still not counted.

**The test.** `test_whoever_gave_either_chart_the_number_approves_only_within_her_limit` in `tests/test_draft_decisions.py`.
