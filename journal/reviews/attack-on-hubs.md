# An attack on the fixes of the hubs

A reader who had not written them went through the fixes to transport, leadership, etcd and the hubs' memory. This was done by reading and with
tests of the leader's rules. No narrow link, full disk or hung hub was set up with real processes.

## What broke

Both were waits without an end, and both are fixed.

- [Two sites could put off every fence](../bugs/two_sites_put_off_every_fence.md), by deposing each leader before a lease had passed.
- [Links that never took their version held up every erasure](../bugs/stuck_links_hold_up_every_erasure.md).

## What held, by reading

- **`fenced` and `complete`.** A slot's `clean_through` never comes from a queued offer, and an attestation waits with that offer. A queued offer is
  dropped when its slot is cleared past it.
- **Leases.** An early renewal is sent only after a write has succeeded, is booked like a grant, and never revives a lease that has ended. The pulse
  only touches the ledger, and tells the sites nothing.
- **A leader that hangs.** One that is blocked uses no processor time, and so has no pulse. One in an endless loop keeps office for a minute.
- **Dissolving etcd** needs a recent word from every hub that it cannot reach the same head. A hub that can supply the entries never says so.
  What an archive loses to a founding is set aside, and the ledger is marked as restored.
- **The bound on parsed messages.** Of the lists that a site sends, none was found that honestly swells eight times. The closest are an offer's
  new parts, which its manifest pays for. The sizes were worked out from the types, and not measured.
- **The shelf.** On a full disk pages stay in memory. A page that is damaged stops the hub, which then rebuilds it.

## What is weaker than it could be

- One damaged archive makes [a founding](../bugs/hub_backup_from_lost_ledger.md) go by length alone, so a backup from before a recovery can win again.
- An epoch counts from its `Halt`. So the archive of a recovery that was begun and never finished beats a whole one from before it, and the
  recovery must then be finished.

## The tests that changed

- `limits::a_new_leader_welcomes_large_rosters_a_write_apart_and_renews_the_leases_of_those_who_wait` now also expects a renewal for the site
  that is being welcomed. It still compares the exact list, and is as strict.
- The helpers in `crates/ledger/tests/ledger/hubs.rs` and the test in `hub/src/snapshots.rs` only gained arguments and ways to set things up.
- The new `pace::a_holder_whose_offer_waits_for_room_keeps_its_slot_and_its_erasure_waits_too` asked for a wait, and no test asked for its end.
  One does now.

## The judge of the promises

[Its two allowances](checking-the-promises.md) apply only where the record has one of the new faults. To check that, the first recorder made a run of
9c4fe45 with its 28 faults (seed 7, 118,237 events), and the first judge and the present one both read it. For each of the 40 promises, the present one made
at least as many checks. Both found the same single violation, of promise 20. The present judge also caught all 40 of the first self-test's lies.

Within the new faults, both allowances are wider than they need be. While reads fail, a site that lacks records and does not say so passes. And if a patient's only holder
loses its disks with the ledger before the erasure is complete, `not_found` passes, though [the guarantees](../../docs/guarantees.md#if-the-ledger-is-lost) say `erased`.
