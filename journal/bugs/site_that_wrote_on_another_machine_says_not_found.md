# A site that wrote on another machine says that it stored nothing

**Found by.** An outside test of the operator's tools.

**How it showed.** A site crashed during a first load, and was moved to another machine. That machine stored the patient and died before it answered. The site went back to its old machine, and her erasure said `not_found`, while the other disk had her records.

**The cause,** as read from the code. The old machine keeps [its note that it stored nothing](../decisions/where-nothing-stored-is-kept.md) unless the ledger shows another run. A run can store a load before the ledger has noted it.

**It is open.** Commit 110bd8e6 let no load through until the ledger had noted its run, and the script then passed. But one of the simulator's seeds then failed, so [we took it back](../decisions/where-nothing-stored-is-kept.md).

**The test.** [Its script](../../tests/known_bugs/overload/site_that_wrote_on_another_machine_says_not_found.py) is an expected failure. It must win a race, so it runs only on demand.
