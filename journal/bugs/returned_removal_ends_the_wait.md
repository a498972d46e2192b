# A lost removal that came back ended the wait for a holder

**How it showed.** In one of 30,000 seeds of the simulator with repeated rollbacks, an erasure was `complete` without a holder. That hospital's removal had been lost with the ledger, and it had gone on as a member.
The hubs were then rolled back in place while it was down, and another site showed the old removal during the survey.

**Cause.** The removal came from an epoch that was known to be lost, so it caused no halt. The survey then no longer counted the hospital as a member, and did not miss it.
Unlike the voters on a new removal, nobody had answered for its roster.

**Fix.** A removal that comes back during a survey puts that hospital's roster in doubt, as one that comes back in a halt does.

**Test.** `doubts::a_lost_removal_that_returns_*` in `crates/protocol/tests/leader`.

**Cost.** No erasure then completes until that hospital's site has run once more.
