# A change of leader filled every hospital's reserve again

**Found by.** Our own reading of the quotas.

**How it showed.** A hospital that had added its 24 GiB to every hub could add as much again after each restart or change of the leading hub.

**The cause.** What a site had spent was only in the leader's memory.

**The fix.** Whenever a site has spent another 365th of its reserve, the leader writes the total into the ledger (`Event::ReserveSpent`, in the second vocabulary). A new leader goes on from there, less what the site has earned since by the wall clock. The total is in bytes, so an operator who enlarges the reserve still frees the site.

**What else was weighed.** A new leader could have begun with empty reserves. That needs no event, but would refuse a registry's honest first list after any restart.

**The daily quotas** were at first still filled again, so each new leader let a hospital add another day's worth. They now follow the same rule, with a note for each eighth that is spent (`Event::QuotaSpent`). The quota for recoveries is left out on purpose, since a recovery goes on without a site that cannot pay.

**The cost, and what is left.** Restarting the hubs no longer frees a site that has used up its reserve or a quota. A new leader forgets up to 67 MiB of the reserve, and up to an eighth of each quota. A hub whose clock is ahead credits that time.

**The tests.** `a_new_leader_does_not_fill_the_reserve_again_but_an_operator_can_enlarge_it` and the test after it were run only with the fixes. [The script](../../tests/known_bugs/fixed/new_leader_fills_the_daily_quotas_again.py) failed until the second.
