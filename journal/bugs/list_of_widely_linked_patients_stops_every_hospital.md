# A list of widely linked patients stops every hospital

**Found by.** An outside test of large loads and floods.

**How it showed.** One list named 700 patients, each with 64 linked identifiers. It was sent again after each 503, and got no 202 in 100 s. Meanwhile other hospitals refused 7 requests and 4 predictions.

**The cause,** as read from the code. For each try, the leader sends the site a receipt for every pair of each person's identifiers. That is 2,016 for each person and 1.4 million in all, read from the database in one step. `first_step_of` in `crates/hub-rules/src/calls.rs` does not count receipts. The site gives the call up after 8 s, and the leader still carries out every try.

**It is open.** No fix has been tried. A step should take only as many orders as it can give receipts for in a moment, and a repeat should cost less than the first try.

**The test.** [Its script](../../tests/known_bugs/overload/list_of_widely_linked_patients_stops_every_hospital.py) is an expected failure, which runs only [on demand](../../tests/known_bugs/README.md).
