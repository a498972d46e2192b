# A spelling with spaces held up an erasure

**How it showed.** In an upgraded federation, a patient was also stored under an id with outer spaces. Previewing or erasing the patient got 503 while every other hospital was down, and 422 if the person had 64 identifiers.
The erasure was also refused if the site had spent its quota for loads, or could not write its audit trail.

**Cause.** A request [first links the id to such spellings](trimmed_id_misses_padded_records.md), and failed whenever that link did.

**Fix.** The ledger has a link before another hospital has saved it. So after a 503 the site asks whether the link is there, and then goes on. If the link is late, because the id was erased before, the request approves it as a confirmed one would.
It also asks which of the links were withdrawn (`Query::Withdrawn`), and goes on without those spellings. A first fix did not, and so went on failing for them.
The link may use the quota that is kept for erasures, and does not wait for the trail. If the person is full, a request without a review names the spelling itself (`reach_spellings` in `crates/api/src/routes/links.rs`).

**Tests.** `identifiers::an_id_that_was_stored_with_spaces_is_erased_while_*`, `identifiers::so_it_is_if_*` and `identifiers::an_id_that_was_parted_from_its_padded_spelling_*`, in the federation tests,
and `limits::withdrawals_leave_quota_for_erasures_*` in `crates/protocol`.

**Cost.** While the others are down, such a request first waits five seconds for them. A spelling that the request names has its own erasure and certificate, and its receipt follows those of the ids that were sent.
A preview does not show it. The wire has a new query and a new kind of link call.
