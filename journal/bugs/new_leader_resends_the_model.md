# A new leader sent the whole model again

**How it showed.** With `mlp` members and hubs that send what stands for 50 Mbit/s, losing one hub of three stopped all predictions for most
of a minute.

**Cause.** The new leader sent every site its roster and the whole version, and grants waited behind both. It also emptied the slot of each
site whose offer had not come within three seconds.

**Fix.** A site begins a new link by naming the parts of the version that it serves, and those are not sent. It asks for a renewal ahead of
its hello, and the leader answers that ahead of the welcome, under the rules that renewals already had. A new leader waits two leases, but
from three to ten seconds, for the offer of a site that is alive. The default lease is unchanged.

**Tests.** `wire::parts_that_were_kept_from_an_earlier_link_do_not_cross_a_new_one`, and
`pace::a_new_leader_renews_a_lease_ahead_of_the_welcome_and_waits_for_a_slow_offer`. The test of large rosters in `limits` now expects a
renewal for the site that is being welcomed too.

**Cost.** The wire has a new first blob, of 32 bytes for each part. After a takeover, a site that is alive but slow to offer holds up the
first version, and so fences, for up to ten seconds instead of three. Rosters and offers still cross the links whole, but
[leases overtake them](large_message_outlasts_a_lease.md).
