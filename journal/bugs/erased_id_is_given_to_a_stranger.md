# A link or a merge of a reused id erased its new patient

**Fixed** by [the three rules of identity](../decisions/three-rules-of-identity.md).

**Who found it.** The page on [an erased chart's first version](erased_charts_first_version_erases_stranger.md) admitted it. We then showed it on real processes.

**How it showed.** Anna was erased, and her hospital gave her id to Bob. A caller who may erase linked that id to Bob's at another hospital, or sent a merge with his earlier chart in either direction. Bob was erased with no draft.

**The cause.** A late link or merge was approved in its sender's name whatever the charts said. The ledger also could not tell a date of birth that came after the erasure from one that came before it.

**The fix.** The first traits that a chart states after its erasure are kept as disputed, unless they agree with a date that the ledger had before. A late merge is approved unseen only if the chart that names it has such a date. A late link waits for an officer if the erased id has a disputed chart, or is a record number that another chart now carries (`state/reused_ids.rs`).

**What it costs.** An officer must approve a late merge if the patient was erased before any chart gave a date of birth, or if the erased chart has since dropped it. The same goes for a late link once such a patient's chart has come.

**What is left.** If no chart with a sex or a date is sent under the reused id, a late link still erases its other end ([script](../../tests/known_bugs/fixed/link_of_a_reused_id_erases_its_new_patient.py)). In one past the link names a further id of Anna's, and in the other Bob's. The federation has had the same calls in both.
We weighed a draft for every late link. That would spare Bob, but each link to an erased patient would then need a person, and callers of d5d8d780 are promised that it opens a request. A sender who cannot vouch for its ids can have the role `index`, whose late links are always drafts.

**The test.** The first three of `plain_matches` in `crates/protocol/tests/leader`. They were not run without the fix, but the link and both merges failed on real processes before it and passed after it. Two older tests there now expect drafts where the erased chart had no date of birth.
