# A limit on age missed the predecessor if its secret came late

**Found by** an independent test of the core at 06b20d1d.

**How it showed.** A successor was sent its records before it had the old secret. Once it had that, its limit on age erased a stay, and the old site kept it.

**The cause.** A frame gets its aliases only during a load, and the order went out without them.

**The fix.** [No order goes out without its aliases](../decisions/a-stays-aliases.md#no-order-without-its-aliases). The stay is held back until it has been sent again, and the status says so.

**What else was weighed.** Refusing loads without the secret would not help the frames that exist, and would stop more hospitals.

**The cost.** Such a stay is kept past the limit meanwhile, as is one that an earlier release stored. A successor reads each batch's frames once more.

**The test.** [Its script](../../tests/known_bugs/fixed/limit_on_age_misses_the_predecessor_if_its_secret_came_late.py). `test_a_limit_on_age_says_which_secret_it_lacks_and_erases_the_stays_that_need_none` had demanded the faulty erasure. It now demands the wait, and that the old site drops the stay.
