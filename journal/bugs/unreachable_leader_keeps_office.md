# A leader that no site could reach kept office

**How it showed.** With a lease under two seconds, a leader that was cut off from all sites led for as long as the cut lasted, beside two
healthy hubs.

**Cause.** It let every lease lapse before it judged itself isolated, and then took the empty list of leases to mean that no site runs.

**Fix.** Each hub's status in etcd says how many members are linked to it. A leader that hears nobody gives way if a site holds a lease or
reaches another hub. A hub that had given way also lost its handicap at its next reading of the ledger, and so could take over again at
once. It now keeps it.

**Tests.** `reach::a_leader_that_no_site_reaches_gives_way_though_no_lease_is_left`, and
`progress::a_hub_learns_how_many_sites_reach_another_for_as_long_as_that_one_says_so`.

**Cost.** A hub's status in etcd has new fields. Old statuses are passed over until they are written again, within a second.

**What we did not do.** Giving way whenever nobody is heard needs no word from other hubs, but would add an entry every three seconds while
no site runs.
