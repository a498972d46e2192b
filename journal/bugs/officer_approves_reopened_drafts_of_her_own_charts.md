# An officer approved the reopened drafts of her own charts

**Who found it.** An independent test of the new rules for drafts.

**How it showed.** An officer with a limit of three gave ten charts an erased number, and cancelled their drafts. A colleague's request for the number opened them again, and she approved all ten as the second person.

**The cause.** A reopened draft has the asker as its author, and the cancellation had removed the word that named the chart's sender.

**The fix.** Where a second person is demanded, anybody may have sent the chart behind a reopened draft, so it is approved only within the approver's own limit.

**What else was weighed.** Keeping the sender would need a further remark on every cancelled chart.

**What it costs.** Above that limit, the chart must be asked for by its id, which a second person then approves.

**The test.** `doubtful_numbers::an_officer_is_no_second_person_to_the_reopened_draft_of_her_own_chart` in the federation tests. It was written after the fix, and was not run without it.
