# A card used values that its call took back

**How it showed.** A CDS Hooks card used, without a warning, an Observation whose newer version was corrected or entered in error, one with a `dataAbsentReason`, and those of an Encounter that was entered in error.

**Cause.** The reader of a prefetch took each entry alone, and never read the Encounter's status. Both readers took a quantity even where its Observation said that it had no result.

**Fix.** Cards and exports order versions by the same code. A card gives no risk if it cannot order two different versions, or if the Encounter is withdrawn. Neither uses a value that is said to be absent.

**Test.** `test_a_card_uses_no_value_that_the_same_call_takes_back` in `tests/test_fhir.py`.

**Cost.** A stay that was stored with such an absent value needs `--fhir-replace` once.
