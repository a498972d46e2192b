# A holder with only its mirror current passed for heard

**How it showed.** The hub was rolled back in place, and the holder's `data/` was restored from a backup of the same age. Its mirror had a newer patient. When the holder came back,
that patient's erasure was `complete` and `not_found`. The site purged the records a moment later, and no certificate named it.

**Cause.** A head that the ledger has ended the doubt about a site. But the mirror has no recovery log, so the head said nothing of the records in it.

**Fix.** A hello says whether the disks have patients whom the recovery log lacks. After a cold start such a site holds everyone until it has given back its roster, even if the survey heard it.

**Tests.** `recovery::a_patient_whom_only_a_mirror_remembers_is_found`, and `doubts::a_site_with_records_*` in `crates/protocol/tests/leader`.

**Cost.** One byte in a hello, and one pass over a site's patients when it starts.
