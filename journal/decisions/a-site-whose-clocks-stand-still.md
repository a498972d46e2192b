# What can end a lease while a site's clock stands still?

**The problem.** A hypervisor can stop a guest's `CLOCK_BOOTTIME` together with the guest. The hubs wait out the lease and fence an erasure, and the site then wakes and answers from the old version for the rest of its lease, up to 27 s by default.
Our own [page of limits](../reviews/limits-without-a-fix.md) admitted this. An independent review of that page pointed out that the machine has other clocks.

| option | what it closes | what it costs |
|---|---|---|
| **End the lease by every clock that the machine has.** Chosen (`node/src/lease_clock.rs`). | Every pause that the hardware clock shows, from 0.1 s after the waking, and any other once the wall clock is corrected. | A clock that is set forward by more than the rest of the lease refuses predictions until the next grant, and calls under way may get 503. |
| Let `complete` wait for every site's signature. | Promise 16, but not `fenced`, nor a snapshot that is resumed after it has signed. | Any dead hospital keeps every erasure open, against promises 12, 72 and 99. |
| Confirm each batch of predictions with a hub. | All of it. | Each prediction takes a round trip and a write to the ledger, and none is answered while no hub leads, against promises 75 and 129. That undoes what leases are for. |

A leap forward of two seconds or more, of either clock, counts as time for which the machine slept. Only sites go by this clock. A hub that did would take leases for ended too soon.

**What is left.** If the hardware clock is stopped too, or there is none, the hole stays open until the wall clock is corrected or the site reaches a hub. Only the last option closes that, and we have not built it.

**The test.** `each_leap_forward_counts_once_and_none_backward_gives_time_back` checks the arithmetic, and `open_bugs` in `crates/protocol` has an expected failure for [what is left](../reviews/limits-without-a-fix.md#a-site-is-paused-and-all-its-clocks-stand-still). No real machine was paused, since we have neither a hypervisor nor a hardware clock here.
