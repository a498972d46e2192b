# The last batch of old stays needed no second person

**How it showed.** An independent test of the fixes for the privacy office found it. Under a limit of 100, a limit on age made 2,003 stays due. The first 2,000 waited in a draft, which was cancelled, and the last three were erased at once.

**Cause.** Each batch was ruled on by itself, and a batch that waits uses none of the limit. [The same mistake in long lists](tail_of_drafted_list_is_erased_without_second_person.md) had been mended, and we had not looked here.

**Fix.** All the due stays, those that wait included, are ruled on as one list. If they need a second person, every batch of that round is a draft.

**Cost.** While a large batch waits, a few stays that become due later wait too.

**Tests.** `test_no_batch_is_erased_alone_if_all_the_due_stays_need_a_second_person` in `tests/test_retention.py`.
