# `evaluate` found a difference where there was none

**How it showed.** With some temperatures in Fahrenheit among the held-out records, `tamsin evaluate --retrain` said that a settled federation differed from its own retraining.

**The cause.** A site leaves impossible values out of a prediction. The command gave them to the retrained and the pooled model.

**The fix.** The command screens each stay with the site's own function before it scores it. That cost nothing.

**The test.** `sharing::evaluate_leaves_out_an_impossible_value_for_every_model`.
