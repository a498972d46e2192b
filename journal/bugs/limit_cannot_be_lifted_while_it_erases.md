# A limit could not be lifted while it erased

**Found by** an independent test of the leads from other tests and from a review of the design.

**How it showed.** With too few keepers up, every try at lifting a mistaken limit got 503 and did nothing. The batches got 503 too, but were acted on, so 2,000 more stays were erased every 20 seconds.

**The cause.** The route waited for the keepers before it recorded the change.

**The fix.** A lifting is recorded first, and needs no hub. The reply waits for a batch that was judged before it, so none begins after the reply.

**What else was weighed.** To stop after a batch that was not confirmed would end this case too, but the officer's word would still have done nothing once the keepers were back.

**The cost, and what is left.** A 503 may mean that the limit is lifted. It is safe to repeat the call.

**The test.** `test_a_limit_is_lifted_although_no_hub_can_confirm_that`.
