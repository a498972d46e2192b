# A chart that stated nothing was erased with a stranger

**Who found it.** An independent test of the documents' own admissions.

**How it showed.** A man's chart had a woman's number by mistake, and no date of birth. He was erased with her.

**The cause.** The lack of a contradiction counted as agreement.

**The fix.** An erasure crosses a number only between charts whose dates of birth agree, unless the number itself was asked for. Another hospital's records under the number itself are a draft too (`state/crossing/candidates.rs`).

**What else was weighed.** Demanding a full date would draft a true match whose hospital knows only the year. Drafting every match would part twins too, but give every ordinary erasure to an officer.

**What it costs.** Feeds without dates of birth cause drafts. Twins of one sex with one number at two hospitals are still taken for one person, unless their charts give the order of birth.

**The test.** `strangers::a_match_that_no_date_of_birth_confirms_is_a_draft_unless_its_number_was_asked_for` in `crates/protocol/tests/leader`.
