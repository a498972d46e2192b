# A successor drops the right copy of a stay

**Found by.** Two outside tests, one of the clients and one of the operator's tools.

**How it showed.** A stay was stored under two linked ids of one patient, and the office erased the wrong copy. The hospital then got a successor, which answered 200 to the right copy and counted it as `suppressed`. The guide's last step empties the only site that has it.

**The cause.** `would_revive` in `crates/site/src/stays.rs` bars a stay that was erased under a linked id, unless this site stores it already. A successor stores nothing, and knows nothing of what its predecessor kept.

**It is open.** No fix has been tried. The erasure would have to record, for the successor to read, which other copies it left.

**The test.** [Its script](../../tests/known_bugs/stays/successor_drops_the_right_copy_of_a_stay.py) is an expected failure.

**What we weighed, and did not build.** A mark among the erasure's aliases could name the copies that it left. But it would miss a link that comes after the erasure, and would change the stay's certificate.
The successor could search the predecessor's checksum of the patient for the stay's rows. That needs all of the patient's stays in one load, and the same values as before.
