# When may a site answer a call that its audit trail records?

**The problem.** Each route chose for itself whether to wait for the disk, for a deposit or for a mark. Independent tests found four that answered too early: a request at a site with a mirror, a decision on a departure, the preview of a stay, and look-ups of placements and holders. A crash or a rollback then lost the event, and the trail looked whole.

**The decision.** One layer over all guarded routes, `api/src/routes/gate.rs`, holds each answer back. The office notes which events the running call has added (`office/src/footprint.rs`). The gate has them written, and then waits until the ledger has them as a deposit, or has a mark that counts them. A call that adds no event, such as a prediction, waits for nothing. A new route or action is covered unless it is exempted by name.

| events | if the ledger cannot be told |
|---|---|
| Requests, drafts, decisions on drafts and departures, declarations | 503 |
| Look-ups, links, exports, proposals and the rest | The answer goes out after four seconds, with the event on the site's disks. Later ones do not wait until the ledger has been reached again. |
| Sign-ins, refusals, certificates | Nothing waits. |

**What else was weighed.** None of these was built or measured.

- Mending the four routes would leave the next route to make the same mistake.
- Marking a gap after every unclean stop needs no waiting, but every crash would put the waiting lists in doubt and suspend the limit on age.
- Refusing every recorded call while no hub answers would refuse the consent to a recovery, and the questions that an operator asks in an outage.
- Waiting for the whole trail, and not for the call's own events, would make predictions wait for other people's erasures.

**A mistake on the way.** At first the gate sent its mark without trying a deposit if the last one had been refused. `a_deposit_that_ran_out_of_quota_goes_on_where_it_stopped` failed: the quota was back, and yet a lost disk cost the request's line. Every mark therefore follows a try at depositing.

**Cost.** At a site with a mirror, a recorded call waits for one more question to the hub and one more ledger entry, which concurrent calls share. Without a mirror a request waited for its deposit already, and look-ups and links do so too. While the trail's disks are broken, look-ups get 503.

**What remains.** A look-up that is answered while no hub can be reached is lost without a gap if the site's disks go back before a hub answers again. So are a removed hospital's events.
