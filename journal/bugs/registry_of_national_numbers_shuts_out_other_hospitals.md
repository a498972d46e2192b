# A registry of national numbers shuts out other hospitals

**Found by.** An outside test of large loads and floods.

**How it showed.** A registry's first list had 100,000 national numbers, of which 24,000 were on charts at two hospitals. Another hospital's requests got 503. On a busy machine, `tamsin registry send` also exited with 3 and had to be run three times. On an idle one, this size refused just one request.

**The cause.** A step could have 50,000 identifiers, although one that is on charts costs many reads. Such steps followed each other for over 8 s without a grant, so the site gave the call up and sent it again, and the leader carried out both tries.

**The fix.** Linked identifiers, their pairs and the pairs that judging reads all count against [the leader's budgets](../decisions/the-leaders-turns-and-budgets.md). A step of this list now has about 1,630 persons, and single erasures go between two steps.

**The tests.** `hospitals_take_turns_with_their_lists_and_single_erasures_go_between_them` shows the order. `a_list_erases_what_the_previews_of_its_ids_showed_in_either_order` now also cuts its lists, which must not change who is erased.
The finder's script passed twice on a busy machine, in one run of the command and with nothing refused.

**The cost.** The list takes 15 steps, and each has its holders send new bases. A step still took 1 to 1.6 s there.
