# The first calls for single certificates killed a site

**Found by.** An independent test of 0f91b8ec.

**How it showed.** 250 callers fetched one certificate of 4.6 MB from a site that had issued none, and had 250 MiB to spare. The site ran out of memory.

**Cause.** Only [the route for many certificates](drafts_and_certificates_take_no_room.md) let go of its evidence while it waited for room.

**Fix.** Every route for certificates does so, also with its first evidence.

**Cost.** Calls for single certificates now share the 32 turns at the hub, and the first large ones are fetched twice.

**Test.** [The script](../../tests/known_bugs/fixed/first_calls_for_single_certificates_kill_the_site.py) was seen to fail first.
