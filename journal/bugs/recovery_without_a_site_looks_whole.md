# A recovery without a site looked whole

**How it showed.** One hospital left a site out of a recovery. At the others `tamsin recover` said that the ledger had every request, though it lacked one.
`tamsin status` said that the site would catch up by itself, and then "Nothing is late", while no erasure could complete.

**Cause.** The overview of the network did not say whose roster was in doubt, so neither command could know.

**Fix.** Each site in `GET /v1/network` has a `roster`: `known`, `unconfirmed` or `unknown`. `tamsin recover` names the sites that the ledger goes on without.
`tamsin status` names them with what to do, and exits with 4, whether or not an erasure is open.

**Test.** `recovery::every_hospital_is_told_whom_a_recovery_left_out`.

**Cost.** One more field in a reply. `tamsin status` also exits with 4 while a founder has never been started.
