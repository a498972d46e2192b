# A renamed draft got a new deadline

**Found by.** A lead from [the tests of 84abcf5a](../reviews/outside-tests-of-84abcf5a.md#leads), which we then showed on real processes.

**How it showed.** Under d5d8d780, a draft had got the id of an approved one. The upgrade gave it a new id, and its `created_at` and `due_at` began again.

**The cause.** Sites dated a draft by its id.

**The fix.** The hub dates it by its link and its erasure, neither of which changes. We did not put the old time into the new id, since an id that comes twice can erase a stranger.

**What is left.** The export of requests knows only the ids of drafts, so it counts a renamed one as overdue later than the list and the alert do.

**The test.** `a_draft_that_got_an_approved_ones_id_under_the_first_vocabulary_is_renamed` in `crates/protocol/tests/leader`, which was not run without the fix. An upgrade on real processes changed the time before the fix, and kept it afterwards. We did not try a recovery.
