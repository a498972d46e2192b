# `predict` slept through its patience, and never tried again

**Found by** an outside test of clients.

**How it showed.** After one 503, `Client.predict` slept for the `Retry-After` of one second and raised `Unavailable`, although the site was serving again by then.

**The cause.** The pause came at the end of a try, and the loop then found its time used up.

**The fix.** A pause now comes before a try, and is cut to the time that is left. So the last try begins when the patience is over. The Rust client already worked in this way.

**The test** is `a_pause_that_uses_up_the_patience_is_followed_by_a_try` in `tests/test_python_connections.py`, on a clock of its own.
