# A patient whom no review listed was left out of the model

**Fixed** by [the three rules of identity](../decisions/three-rules-of-identity.md).

**Who found it.** An independent test of the first fixes for drafts left it as a lead.

**How it showed.** A `load` token linked its chart to a number under which another hospital had records, and to an erased patient. Approving that draft would have erased only the chart, yet the other hospital's records were set aside too.

**The cause.** What is set aside followed every link, while an erasure does not follow a feed's link to another hospital's patient.

**The fix.** Such a draft is now judged as its preview is (`crates/protocol/src/state/set_aside/spared.rs`). The ledger remembers the identifiers that this spares, and judges the draft again when their links or holders change.

At first, all that was linked was still set aside while a recovery lacked a hospital, and in an entry that had used up its bound on work. Such an entry now leaves the draft to the next one.
While a hospital is lacking, a draft spares whatever it would spare with that hospital back. An identifier at which the approval stops only because of that absence is set aside, since it is probably the patient's.

**What it costs.** One draft whose judgement would read over 200,000 rows is not judged, so all that is linked to it is set aside until its decision. The opposite error would leave an erased patient's records in the model. `open_bugs` has its expected failure.

**The tests.** The last five of `limited`, and `postponed_drafts::a_feeds_link_sets_no_stranger_aside_among_many_large_drafts`, in `crates/protocol/tests/leader`. The two later cases were neither run without their fix nor shown on real processes.
