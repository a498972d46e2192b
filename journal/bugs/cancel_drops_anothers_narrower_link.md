# A cancellation dropped another hospital's narrower link

**How it showed.** One hospital linked an erased patient to her other id and to a stranger, and another sent the right pair alone. Cancelling the
wrong list withdrew the right link, and the status named nothing left.

**The cause.** The waiting pair belonged to the first list alone.

**The fix.** [A pair keeps every list](two_cancelled_lists_still_erase_stranger.md), and each list that stands on a waiting pair is a draft of its
own.

**The test.** `lists::cancelling_a_wide_list_leaves_the_draft_of_a_narrow_one` in `crates/protocol`.

**What it cost.** An identifier that several lists name waits in several drafts. One approval ends them all, but each must be cancelled by itself.
