# Versions crowded out leases on a narrow link

**How it showed.** With no fault, and a hub that sends what stands for 50 Mbit/s to 40 hospitals, a storm had three predictions in four
refused at a lease of 5 s.

**Cause.** A grant waits on a link behind the version that it covers. A version could bring any number of new bytes, and stale ones queued
in the kernel.

**Fix.** The kernel now holds 16 KiB unsent at most. While most links are still sending a version, the leader takes no offer into the next, [for up to 30 s](stuck_links_hold_up_every_erasure.md).
It then takes the offers that have waited longest, up to what the links can carry in a fifth of a lease (`protocol/src/hub/pace.rs`). That
allowance starts at 64 KiB, at most doubles with each version, and is forgotten after a lease without use. A holder whose clean offer waits
in this queue keeps its slot [for two leases and a second](queued_holder_stays_in_service.md), and its attestation waits with the offer. Leases and fences work as before.

**Tests.** `pace::each_version_crosses_narrow_links_well_within_a_lease_and_every_offer_gets_its_turn`, and
`pace::a_holder_whose_offer_waits_for_room_keeps_its_slot_and_its_erasure_waits_too`.

**Cost.** A burst of large offers takes a few more versions, also on a fast network. On narrow links a fence waits for its holder's turn,
or until the holder loses its slot. A single offer that is too large for the links
has [a page of its own](large_message_outlasts_a_lease.md).

**What failed.** At first the allowance was remembered for good. What it had learned on a fast link then let one version take four seconds
on a link that had become narrow.

**Checked from outside.** After this change and those to renewals and to giving way, the check of the promises kept all 40 that it judges
(seed 1, 28 faults, 93,311 requests).
