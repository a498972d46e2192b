# One large hospital's quota kept every hospital halted

**How it showed.** A tester of the latest fixes set `site_quota_mib = 1`, gave one site 6,000 patients, and emptied the hub. Every hospital ran `tamsin recover`, and none served again. The wait would have been five hours.
At the default quota that takes about 1.27 million patients.

**Cause.** A site's roster grows over many days, but a recovery charged all of it to one day's quota. [An earlier fix](halt_hides_lost_records.md) made the halt wait for the checksums too, which lowered the size at which that happens by a third.

**Fix.** What a site gives back while a halt waits for it is charged to an account of its own, which holds two days' quota. So neither the day's loads nor the recovery can starve the other.
If a site overdraws that too, the hub stops waiting for it, as `--without` would. The site has given back its requests and links by then, since they come first and cost nothing. It counts as holding everyone until it has paid for the rest from its daily quota and vouched.

**Tests.** `limits::a_site_gives_back_more_than_its_quota_*` and `limits::a_site_that_gives_back_too_much_*` in `crates/protocol/tests/leader`. Both failed before the fix.

**Cost.** A hostile member can add two more days' quota to the ledger during a halt, and earns that back at one quota a day. A halt never waits for a removed hospital, so that gains nothing.
A hospital with over three days' quota to give back, about 3.8 million patients by default, keeps erasures from completing until it has earned the rest or the quota is raised. The others serve. If it is the only hospital that is left out, erasures are fenced as usual. With a second, a tester saw them all stay `accepted`.
As before, one call gives back up to 50,000 patients for 7 MiB, so under a smaller quota waiting may never be enough, and it must be raised.

**What we decided against.** A recovery cannot be free, since a ledger that was lost whole cannot tell a long roster from an invented one.
