# An attack on the fixes for ids, FHIR and workers

A reader who had not written these fixes looked for their near relatives, for honest input that they refuse, and at a folder of the earlier release.

**What broke.**

- [A private address joined two hospitals' patients](../bugs/fhir_private_address_joins_hospitals.md). Fixed.
- [A merge by a record number led to a stranger's `Patient.id`](../bugs/fhir_merge_by_number_reaches_anothers_id.md). Fixed.
- [A worker without its site's mark outlived the site's restart](../bugs/unmarked_worker_outlives_restart.md). Fixed.
- [An id without its spaces misses records that were stored with them](../bugs/trimmed_id_misses_padded_records.md). Fixed since.
- [A vendor's URI joins two hospitals' patients](../bugs/fhir_vendors_uri_joins_hospitals.md). Fixed since.
- By reading, a wrapper that drops its arguments cannot sweep a lost run on another machine, so erasures wait for a write-off. The guide said that any wrapper will do, and now asks for `"$@"`.

**What held, when run.**

- Padded ids that the earlier release had stored were erased by a list, with or without a heading and from another hospital, on the command line, and through a link of the two spellings.
- A number that a merge's reference carries, and a stranger has too, joins nobody.
- Patients in the shapes of the FHIR specification's examples load without a flag but `--fhir-id-system`.
- `tamsin link` exits with 4 again when a draft's link is sent again.
- A removed hospital whose worker is away completes nothing, also after a restart, and can write the machine off.

**Only read, and nothing found:** the Python client's batches, the order of versions in a CDS Hooks call, the tunnel's carriers, sweeps on Ray, and the systemd unit.

**Tests that the fixes changed.**

| test | verdict |
|---|---|
| `drafts::a_withdrawn_or_cancelled_link_stays_so_until_it_is_restored` | As strict: the same lines, and now the exit code. |
| `identities.rs` and `export.rs` in `crates/fhir` | As strict. They pass the new naming, and one expectation now names the other server. |
| The round trips in `crates/records/tests/formats.rs` | Patients' ids are wrapped in `<>`, since outer spaces are refused. Encounters' ids still take any text. |
| The test of `share_out`, and the fuzz target for FHIR | As strict. |
| `secrecy` | It lists the route that writes workers off. |
