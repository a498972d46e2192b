# A removal stranded a waiting list

**How it showed.** An independent test of the operator's tools found it. A removed hospital could neither approve nor cancel its draft, and nothing said that the list had to go elsewhere. The refused approval was in the trail as `draft_approved`.

**Cause.** Both decisions need the hubs, which refuse a removed hospital. The approval treated that refusal like an outage, during which it is recorded and submitted later.

**Fix.** A removed hospital records no approval, and can list and cancel its drafts. While any waits, its status says to send the list to a member. The guide to removals has that step.

**What else was weighed.** The draft cannot pass to the members, since it lives only in its site's trail, which they cannot read. A removal that waited for drafts could be blocked by the hospital that is to be removed.

**Cost.** The members are still not told of the list.

**Tests.** `test_a_removed_hospital_is_told_of_its_waiting_list_and_can_close_it` in `tests/test_second_person.py`.
