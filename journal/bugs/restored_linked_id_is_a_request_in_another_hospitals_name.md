# A restored linked id is a request in another hospital's name

**Fixed since:** see [the later design](../decisions/the-log-lies-with-the-trail.md). The rest of this page describes the earlier one.

**Found by.** An independent test of restores.

**How it showed.** A hospital asked once for a patient with charts at two others. After a restore of every node, its export had two requests. If the link was lost too, and its hospital hung, the erasure completed without that holder.

**The cause.** Only the asker's trail says which request took an id along, so each holder asks for its own id by name.

**What was weighed.** The voucher would have to say that, and whether the request had further ids. That changes a message, and has not been built.

**The test.** [Its script](../../tests/known_bugs/fixed/restored_linked_id_is_a_request_in_another_hospitals_name.py) was an expected failure until the fix.
