# `tamsin recover --without` succeeded and did nothing

**How it showed.** The hub and one of three sites restarted, and the operator ran `tamsin recover --without` at once. It said that the ledger goes on without the two, but the site went on refusing predictions and loads.

**Cause.** Consent to go on with [too few members](rollback_in_place_serves_fenced_patient.md) counted only after the survey. One that came during it was dropped, and the site's welcome then used it up.

**Fix.** The leader keeps the consent until the survey is over, and judges it then.

**Test.** `doubts::consent_to_go_on_*` in `crates/protocol/tests/leader`.

**Cost.** None.
