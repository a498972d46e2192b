# A removal hid every other trouble

**How it showed.** An independent test of the operator's tools found it. A removed hospital's mirror was unmounted, and an erasure waited for it. The site's status said only that the hospital was removed.

**Cause.** The status gave the first trouble, and a removal comes first and never ends.

**Fix.** A removed site's `trouble` begins with any trouble of its own. The members' status says to ask for that status if the site is running.

**Cost.** `tamsin_trouble` is still 1 from the removal on, so no new alert fires.

**Tests.** `test_a_removal_hides_no_other_trouble` in `tests/test_second_person.py`.
