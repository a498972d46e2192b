# An erasure that races a first load says `erased`

**Found by.** An outside test of clients' requests.

**How it showed.** A patient's first load and her erasure arrived together, with no fault. The load stored nothing, but the erasure said `erased` and named that hospital. That happened in 5 to 8 of 60 races.

**The cause.** A site stops [counting a patient as unwritten](../decisions/where-nothing-stored-is-kept.md) when the hub lets her load through. The engine then prepares the rows, and leaves out whoever was erased meanwhile. It does not tell the rules so.

**It is open, and no fix has been built.** The engine would have to report, ahead of the purge, that no load of this process has written her. The site would also have to take her off its saved roster, or a recovery would name it as a late holder. A mistake in either would say `not_found` of a patient who was stored, which is the worse error.

**The test.** [Its script](../../tests/known_bugs/overload/erasure_that_races_a_first_load_says_erased.py) is an expected failure. It must win a race, so it runs only on demand.
