# `tamsin predict` did not say which hospital had answered

**Found by** an outside test of clients.

**How it showed.** With members that stay at home, `tamsin predict net stay.json` gave another risk under the same version once site-1 was down.

**The cause.** Given a whole federation's folder, it asks the first site that is serving, as if all answered alike.

**The fix.** It names that site on standard error. Refusing the folder would have broken scripts for the default learner, whose risks are the same everywhere.

**The test** is in `crates/tamsin/tests/federation/command_line.rs`.
