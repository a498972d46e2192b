# A venous gas was read as an arterial one

**Found by** a reading of the code and the journal.

**How it showed.** A carbon dioxide or a saturation with a general code counted, although its name or its site said that it was venous. Also, a result whose `encounter` had only an extension joined a stay by its time.

**The cause.** Only blood pressures were checked for their site, and extensions of references were not read.

**The fix.** Both are left out and reported. An extension that says that the data is absent still means no Encounter.

The venous codes of pH, bicarbonate and base excess remain in `fhir.toml`. Whether the model should have them is for a clinician to say.

**The test** is `a_venous_gas_is_not_taken_for_an_arterial_one` in `crates/fhir/tests/hospitals/meanings.rs`, and the last test in `stays.rs` beside it.

**What it costs.** Nothing.
