# A check of links told which other hospital had a patient

**How it showed.** A tester of the latest fixes found it. With a token that may only load, `POST /v1/links/check` named the row `["site-2|nobody", "national|N"]` exactly if N was linked to a chart of site-2.
A list of guesses then gave that person's record number there. The route had not been released.

**Cause.** [The check](split_export_joins_strangers.md) took a chart in any system, and counted every hospital's links.

**Fix.** The hub counts only the lists that the asking hospital has sent. The site also passes over a row whose chart is in another hospital's own system, or in one that only another hospital has declared,
since a caller could otherwise send a made-up link first.

The same tester saw eight large checks of one person with 64 identifiers hold up the leader for 25 seconds. The hub now reads each number's links once and walks each person once for each call. No test shows that.

That [did not close every way](load_token_still_learns_who_is_where.md).

**Test.** `fhir::a_check_of_links_tells_nothing_of_another_hospitals_patients` in the federation tests.

**Cost.** Where two hospitals load the Patients of one server under one `--fhir-id-system`, only the one that declared it is checked, and only against its own loads.
That is a known issue, and `fhir::a_number_is_doubted_across_two_hospitals_loads_of_one_server` is expected to fail.
A token that may load can still learn which of its own hospital's charts a number is linked to.
