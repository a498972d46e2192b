# A search for an erased stay's id said that none was requested

**Found by.** An outside test of the console.

**Cause.** A stay's erasure is named by a hash of both its patient and its encounter, so the encounter's id alone led nowhere. The console took that for proof that there was no erasure.

**Fix.** If the text is nothing else that the site knows, the site tries it against each stay that it has erased. If that finds nothing either, the console says what a search cannot find: another hospital's stay, or one whose whole patient is erased.

**Cost.** Such a search takes one hash for each erased stay, on a thread that gives way to predictions.

**Test.** `test_a_search_finds_an_erased_stay_by_its_encounters_id` in `tests/test_console_accounts.py`.
