# A spelling with spaces was erased though the review left it out

This came with [another fix](padded_spelling_holds_up_an_erasure.md), before which both requests were refused.

**How it showed.** In an upgraded federation, records are stored under an id with outer spaces. The plain id is erased with a `reviewed` list that does not name that spelling. The spelling is erased all the same:

- if the person has 64 identifiers already. The preview does not show it either;
- if every other hospital is down, and the request is sent twice. The first rightly makes the link a draft, and the second erases across it.

The spelling is nearly always the same patient, but the officer had the right to say that it is not.

**Cause.** `erase` in `crates/api/src/routes/asking.rs` added what `reach_spellings` returns to the ids that were asked for, and a review confines only linked ones.

**Fix.** No request names a spelling that waits in a draft. One without a review approves the links that are late, as it does when the other hospitals are up, and one with a review approves none.
If the person has no room for the spelling, a request with a review gets 422, and is told to leave `reviewed` out.

**Tests.** `identifiers::a_review_of_a_full_person_*` and `identifiers::nor_does_a_review_that_is_sent_again_*`, in the federation tests. Both were expected failures; the first now demands the refusal.

**Cost.** Such a full person cannot be erased through a review. If an id that was erased before the upgrade is sent again with a review, its spelling waits in a draft.
