# Erasing a drafts chart by name completes early

**Who found it.** An independent test of the second fixes for charts and drafts.

**How it showed.** A registry asks for the erasure of a national number. Two charts of one hospital carry it, so both wait in drafts, and the erasure stays `fenced`. That hospital's site is down. An officer asks for both charts by their ids, instead of approving the drafts. The number's erasure is at once `complete` with the outcome `not_found`, and has a certificate, although the hospital still stores both charts and has heard of nothing. Its status names them in `unfinished`. The erasure of a chart completes early in the same way, when the likely match in its draft is asked for by name.

**The cause, as its finder read it.** It breaks promise 5 (nothing is complete while a hospital that holds any id of the person has been dead since the request). The cause is `erased_with` in crates/protocol/src/state/last_steps.rs. It follows a chart's number only if a request has crossed it or approved its draft. Once both ends are erased, the pair is no draft and no join, so neither `Hold::Draft` nor `Hold::LinkedErasure` applies. A link's draft does keep waiting. It would be right to wait for a chart whose draft had kept the erasure open until that chart's holders are done. Release d5d8d780 holds no erasure open for a draft.

**The fix.** An erasure waits for the holders of every erased chart that shares a number with the patient and does not contradict the patient's own, whichever request took it (`crates/protocol/src/state/likely_matches.rs`).

A request by name does not say that the chart is this patient's, as an approval does. So the number's erasure at first [still ended as `not_found`](number_whose_charts_are_erased_by_name_is_not_found.md).

**What it costs.** A hospital that is down can delay the erasure of a stranger who shares a number with its patient, if their charts cannot be told apart.

**The test.** `last_steps::an_erasure_waits_for_the_holder_of_a_likely_match_that_is_asked_for_by_name` in `crates/protocol/tests/leader`.
