# A prefetch that was cut at our own count got no warning

**Found by** an outside test of cards and loads.

**How it showed.** An EHR sent exactly the 1,000 Observations that we ask for, with no link and no total. The first seven hours were missing, with no warning.

**The cause.** The reader did not know the count that the service asks for.

**The fix.** Both use one constant. A full bundle gets a warning, unless it has a total, or is sorted and reaches back beyond the stay's start.

**The test** is `a_search_that_stopped_at_its_count_is_doubted_unless_it_shows_that_it_is_whole` in `crates/fhir/tests/hospitals/prefetches.rs`.

**What it costs.** A server that stops at a lower count of its own, and says nothing, still cannot be noticed.
