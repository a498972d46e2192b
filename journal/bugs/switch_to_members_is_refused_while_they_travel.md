# Switch to members is refused while they travel

**Who found it.** An independent test of the second fixes for stays and models.

**How it showed.** Four hospitals on links of 10 Mbit/s change from the default learner to `mlp`. Every site has trained the candidate to its end and is ready, nobody is being erased, and nothing is forced. After the switch every site refuses every prediction for about seven seconds, and says that members are being trained. They are trained, and only on their way. The gap shows at 50 Mbit/s too. The same happens when hospitals raise their count of shards in `site.toml`, which the argument `layout` shows. Release d5d8d780 answers throughout.

**The cause, as its finder read it.** It breaks promise 31: a change of layout or of model leaves no gap in serving. The cause is that `patience_ms` (crates/protocol/src/site/versions.rs) holds a version back only while it has fewer members at hand than the installed one had, and `Serving::replace` only if it has no model at all. The default refusal, `require_trained`, comes later, and counts the members that have yet to arrive. It would be right to keep the installed version, while no erasure needs the new one, until enough members have arrived for the site to answer.

**The fix.** The site keeps the old model until enough members of the new one have arrived, by [the same rule as after a load](ordinary_load_stops_predictions_while_members_travel.md). An erasure in that time still ends the old model at once.

**The test.** `the_old_model_serves_after_a_switch_until_the_new_members_have_arrived`.
