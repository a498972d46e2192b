# Hubs that were rolled back in place can serve a fenced patient

**This is fixed for complete erasures, and for all that half the hospitals saw. The rest is open unless the hubs have `wait_for_all_sites`.**

**How it showed.** An erasure was fenced. The hubs' disks then went back to a snapshot, in place, while every site that saw the erasure was down. The other sites served
a version that saw the patient, until one of those was back. They also stored the patient's records again, and did not know the drafts that the lost entries had.

**Cause.** After a cold start the hubs granted leases to whoever was there, however few. And a lease covered any version above the old ledger's watermark, also one that a site still had
in memory with the shards of a holder that was now down.

**Fix.** There are three rules.

1. Once a survey has missed a member, new leases cover only versions that were published after it. Those have nothing of an unheard member. Every holder of a complete erasure has seen it,
   so it either shows the loss or is in no version that serves.
2. No lease is granted and no load begins while at least half the members, and more than one, are unheard. So one of those that serve has seen any erasure that half the members saw. Requests are still taken and fenced.
   The status names whom the hubs await, and `tamsin recover --without` goes on without them.
3. With `wait_for_all_sites = true` in `hub.toml`, every cold start counts as [one from a copy](restored_hub_serves_fenced_patient.md), and nothing is answered until every member is heard or left out.

**Tests.** `doubts::no_lease_covers_*`, `doubts::nothing_is_served_or_loaded_*` and `doubts::operators_can_go_on_*` in `crates/protocol/tests/leader`; `recovery::a_site_that_is_alone_*` and
`recovery::a_hub_that_is_set_to_wait_*`.

**Cost.** After a restart of all the hubs with half the hospitals down, the others refuse predictions and loads. With any hospital down, a site that has kept its lease must get a new version before that runs out.
The hubs' snapshots have a new field.

**What is open.** A request may have been seen by fewer than half the members, or by one of two, and all of those are down after the rollback. A holder that missed it then serves the patient, although it was `fenced`.
Any site may store the patient again, until the loss is shown. A request that is sent again meanwhile has a later `accepted_at` until then. `roll-back-past-request` in `scripts/promises` is this case,
since one site of five sees the request. `doubts::a_hub_that_was_rolled_back_in_place_serves_no_fenced_patient` is expected to fail.
The members that count are those that the rolled-back ledger knows to have started. If the lost entries started or admitted more, a request that most hospitals saw can be such a request.
That is the same wrong answer, and no other way of counting prevents it: the ledger cannot count a member whose admission it has lost. For the same reason, `wait_for_all_sites` waits only for members that it knows.

**Why no default closes it.** Take two runs that begin with every site but A down, and the hubs stopped. In the first, the hubs start, A has a request acknowledged and fenced, A stops, and the hubs' disks go back.
In the second, only the time passes, and A stops. Then the hubs and the other sites start. Every byte and every clock that they can read is the same in both runs, so they act alike. To be right in the first run, one of two promises must go:

- that the others serve and take loads after a restart with one hospital down, which is what the setting gives up;
- that a request is acknowledged and fenced while the other hospitals are down.

**What was tried.** We made `Fence` wait for the signatures of half the members, unless every holder had signed. With rule 2 that keeps `fenced` true among three or more hospitals. But then hospitals that hold nothing of a patient can
put off a fence for good, which [was a bug of its own](two_sites_put_off_every_fence.md), and six tests that demand such a fence failed. It would not have kept the patient from being stored again either.

**The outside check, after the fix.** Both runs had seed 62001, a debug build and the default setting, and both failed.

| faults | requests | kept | broken |
|---|---|---|---|
| `roll-back-past-completion`, four times | 54,357 | 16 and 17 | 7, 8, 9, 11 and 18. The first violations of 8, 9, 11 and 18 were for requests that only the absent site had seen. |
| `roll-back-past-request` three times, and `lose-ledger-and-site` twice | 54,873 | 16, 17, 18 and 33 | 1, 7, 11, 37 and 39. Also 27, since the audit did not know a site's new stamp, which is fixed. |
