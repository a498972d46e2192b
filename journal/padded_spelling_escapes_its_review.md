# A spelling with spaces is erased though the review left it out

**This is open.** It came with [another fix](padded_spelling_holds_up_an_erasure.md), before which both requests were refused. No fix has been tried.

**How it shows.** In an upgraded federation, records are stored under an id with outer spaces. The plain id is erased with a `reviewed` list that does not name that spelling. The spelling is erased all the same:

- if the person has 64 identifiers already. The preview does not show it either;
- if every other hospital is down, and the request is sent twice. The first rightly makes the link a draft, and the second erases across it.

The spelling is nearly always the same patient, but the officer had the right to say that it is not.

**Cause.** `erase` in `crates/api/src/routes/asking.rs` adds what `reach_spellings` returns to the ids that were asked for, and a review confines only linked ones.

**What a fix needs.** A reviewed request must not name a spelling that waits in a draft. One for which there is no room must be shown in the preview, since leaving it out would leave its records without a draft.

**Tests.** `identifiers::a_review_of_a_full_person_*` and `identifiers::nor_does_a_review_that_is_sent_again_*`, in the federation tests, are expected to fail.
