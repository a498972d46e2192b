# A holder whose offer waits for narrow links stays in service

**This is open.**

**How it showed.** Five real sites had leases of 3 s, and three of them links of 0.3 Mbit/s. While one hospital's 1.7 MB of new members crossed those, a patient of another was erased.
The patient's shard still answered 41 s after the 202, where [promise 18](../docs/promises.md) allows 12 s. The status said `accepted`, which was true. The build from before [leases could overtake](large_message_outlasts_a_lease.md) did the same.

**Cause.** [Versions are paced to the links](versions_crowd_out_leases.md), and a holder whose clean offer waits for its turn keeps its slot. Until that turn the low watermark stays, and so leases cover the patient.
A turn can take [30 s](stuck_links_hold_up_every_erasure.md). A holder that is silent, or has nothing clean to offer, is withdrawn in time.

**What failed.** We withdrew such a holder after ten seconds, like any other. The patient's shard then stopped within 9.6 s. But a storm of 500 erasures at ten hospitals on a narrow link then had 4 of 1,070 predictions refused with no fault at all, against 0 of 1,004.
That is the bug that the pace was made to fix, and a longer queue would empty more slots. So we took the change back. Each figure is of one run.

**Meanwhile.** Bound each hospital's members with `--relay-bytes`. Nothing is wrong with `fenced` or `complete`.

**Test.** `pace::a_holder_whose_offer_waits_for_room_leaves_service_within_three_leases` is expected to fail.
