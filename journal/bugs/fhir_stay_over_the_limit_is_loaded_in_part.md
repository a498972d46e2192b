# `tamsin load` missed two faults until it had stored records

**Found by** an outside test of the clients.

**How it showed.** A FHIR export with a stay of 20,001 hours got 413 after 46,520 records were stored. And two different rows under one key passed if one wrote the encounter's id with trailing spaces, so that the last file won.

**The cause.** The command had its own copies of two of the site's rules. FHIR had no limit on a stay, and tables told stays apart by their ids as written.

**The fix.** Both now use what the site uses: `Stay::require_within_limits` and `Encounter::of`. The refusal names the stay's line in the file of labels, and comes before any chart is sent.

**The tests** are [the script](../../tests/known_bugs/fixed/fhir_stay_over_the_limit_is_loaded_in_part.py), and the check of conflicts between files in `crates/records/tests/formats.rs`.
