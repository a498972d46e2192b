# Ordinary load stops predictions while members travel

**Who found it.** An independent test of the second fixes for stays and models.

**How it showed.** Four hospitals with `mlp` members each take an ordinary load of records. Nobody is erased, no node fails, and the old members could go on serving. The new members need over ten seconds to cross the hub's link, as they do among 40 hospitals at 50 Mbit/s; here the links have 2 Mbit/s instead. After ten seconds the sites give up their whole model for a part of the new one, and refuse every prediction until nine tenths have arrived. With the argument `erasure`, the links have 10 Mbit/s, and one patient is erased after the load. That takes one member of 80 out, and every site refuses at once. Release d5d8d780 answers throughout.

**The cause, as its finder read it.** It breaks promise 22, which allows the refusal only while too many members are being trained, and docs/base-and-members.md ("While members are on their way"), by which a site that has too few members at hand to answer keeps the older version. The cause is that `Serving::replace` (crates/site/src/serving.rs) keeps the older version only if the new one gives no model at all, and only for a fence. The default refusal, `require_trained`, comes later, and counts the members that have yet to arrive. It would be right to keep a version that no erasure has ended for as long as the next could not answer.

**The fix.** A version that lacks members and would be refused, for whatever reason, waits while the installed one can answer. That one stays only if no erasure has ended it, and if the new one has all its hospitals. A hospital can be left out for a patient who is held back, and no fence shows that.

**What is left.** With the erasure, sites still refuse until the members have arrived. The old version has seen the erased patient, and a site cannot tell which of another hospital's old members are clean. We could have let the fence wait for a lease, as it does under a `min_serving_share` that is set. We keep the fence prompt, and `erasure_while_members_travel_stops_predictions.py` is an expected failure.

**What else was weighed.** A site could also keep its version while members are still being trained. But a model of a hospital's first two patients would then serve for hours after its real load, with no warning.

**Cost.** A load reaches predictions only once enough of its members have arrived. The site is not `settled` meanwhile, and its log says which version it keeps.

**The test.** `the_whole_model_serves_while_a_loads_members_travel_but_holds_up_no_fence`.
