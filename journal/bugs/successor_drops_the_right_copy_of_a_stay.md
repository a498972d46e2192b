# A successor drops the right copy of a stay

**Found by.** Two outside tests, one of the clients and one of the operator's tools.

**How it showed.** A stay was stored under two linked ids of one patient, and the office erased the wrong copy. The hospital then got a successor, which answered 200 to the right copy and counted it as `suppressed`. The guide's last step empties the only site that has it.

**The cause.** A load kept out a stay that was erased under a linked id, unless this site stored it already. A successor stores nothing, and knows nothing of what its predecessor kept.
The same happened if the successor erased the wrong copy itself, before it was sent the right one.

**The fix.** If the old site's roster has both ids, the successor stores the copy, [keeps it out of the model and opens a draft](../decisions/an-erased-stay-under-a-linked-id.md). Otherwise the old site cannot have had two copies, and the stay is suppressed as before.

**The tests.** `test_a_successor_holds_a_copy_that_its_predecessor_may_have_kept` in `tests/test_returned_stays.py`, and [the script](../../tests/known_bugs/fixed/successor_drops_the_right_copy_of_a_stay.py).

**The cost.** If the old site had only other stays of that patient, an erased stay lies on the successor's disk until its draft is approved.

**What we weighed, and did not build.** A mark among the erasure's aliases could name the copies that it left. But it would miss a link that comes after the erasure, and would change the stay's certificate.
The successor could search the predecessor's checksum of the patient for the stay's rows. That needs all of the patient's stays in one load, and the same values as before.
