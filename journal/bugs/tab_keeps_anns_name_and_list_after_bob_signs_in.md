# A tab showed one person, and erased as another

**Found by.** An outside test of the clients and connectors.

**How it showed.** Ann had a reviewed list in one tab, and Bob signed in beside it. Her tab still showed her name and her list, and the erasure that she confirmed there was recorded as Bob's.

**The cause.** A browser's tabs share the session's cookie. The console compared the two people only after a 401, and the tab never got one.

**The fix.** Every call of the console names the person whom its tab shows, and the site answers 401 if the session is another's. The tab then loads itself again, which wipes the list.
A broadcast of each sign-in would have raced with the click.

**The test.** `test_a_tab_acts_for_nobody_else_who_signs_in_beside_it` in `tests/test_sign_in.py`.

**What it costs.** Nothing.
