# A spelling with spaces held up an erasure

**This is fixed, except where the link to that spelling was withdrawn.**

**How it showed.** In an upgraded federation, a patient was also stored under an id with outer spaces. Previewing or erasing the patient got 503 while every other hospital was down, and 422 if the person had 64 identifiers.

**Cause.** A request [first links the id to such spellings](trimmed_id_misses_padded_records.md), and failed whenever that link did.

**Fix.** The ledger has a link before another hospital has saved it. So after a 503 the site asks whether the link is there, and then goes on. If the link is late, because the id was erased before, the request approves it as a confirmed one would.
If the person is full, a request without a review names the spelling itself (`reach_spellings` in `crates/api/src/routes/links.rs`).

**Tests.** `identifiers::an_id_that_was_stored_with_spaces_is_erased_while_*` and `identifiers::so_it_is_if_its_person_has_no_room_*`, in the federation tests.

**Cost.** While the others are down, such a request first waits five seconds for them. A spelling that the request names has its own erasure and certificate, and its receipt follows those of the ids that were sent.
A preview does not show it.

**What is open.** If the link was withdrawn, the request still gets 503 while every other hospital is down and has yet to save some link. The 503 does not say which rows the hub skipped, and a preview shows a withdrawn link as it does one that was never written.
Going on without the spelling could then miss a patient's records, and naming it could erase a stranger. A fix needs the hub to report the skipped rows with its refusal, which was not tried.
`identifiers::an_id_that_was_parted_from_its_padded_spelling_*` is expected to fail.
