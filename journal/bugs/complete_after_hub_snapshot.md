# An erasure completed early after a hub's disk went back in place

**How it showed.** A hub's disk went back to a snapshot while the only hospital that had seen the lost entries was down. An erasure of that hospital's patient
was `complete` and `not_found`, with a valid certificate.

**Cause.** Only a hub that knew itself for a copy doubted the sites that it had not heard. A snapshot keeps inodes, so the hub did not know. A test demanded this answer.

**Fix.** Every cold start writes `Survey`, and ends it with the list of the members that were not heard. Each holds everyone until it shows a head that the ledger has, vouches for its roster, or is removed.
The others serve and fence meanwhile. An erasure whose holders were settled before the start does not wait, because no lost entry can have enrolled its patient.
Since the survey is in the ledger, a hub that takes over in the midst of one begins it again.

Treating such a site like one that a recovery left out would have been shorter. But then a hospital that dies before a restart would stop every erasure for good, even
once it is removed. So removal ends this doubt, and only this one. The proposal and `tamsin remove` tell the voters that the roster is unconfirmed.

**Tests.** `doubts::after_any_cold_start_*` and `doubts::removing_a_hospital_that_died_*` in `crates/protocol/tests/leader`; `recovery::a_hub_rolled_back_in_place_*` and
`recovery::voters_are_told_*`. The test bed's rollback in place used to look like a copy; it now keeps the stamps' inodes.

**Cost.** If the hubs all restart while a member is down, no new erasure is purged or complete and nobody can join until that member is back or removed.
A cold start writes one more entry. If the hospitals remove a site that alone knew of a rollback, they have overruled the doubt, and an erasure can complete without it.
