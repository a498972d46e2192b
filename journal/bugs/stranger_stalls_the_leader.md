# A stranger's health checks stalled the leader

**How it showed.** With 5,000 erasures waiting for a hospital that was offline, a flood of `/readyz` at the hub stopped predictions
everywhere.

**Cause.** Each call needs no token, and made the driver walk all open erasures, in the queue in which leases wait.

**Fix.** The driver posts its health at every turn, and callers only read that. The backlog is counted again every 100 ms, or so seldom that
counting takes a fiftieth of the time. A driver that has posted nothing for five seconds is reported as stuck.

**Test.** `hub_office::asking_for_a_hubs_health_takes_none_of_the_drivers_time`, which asks from the driver's own thread. The old interface
would have waited there for ever.

**Cost.** The backlog in a hub's metrics may be 100 ms old, and up to five seconds if it is huge.
