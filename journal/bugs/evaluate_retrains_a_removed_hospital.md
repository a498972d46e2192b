# `tamsin evaluate --retrain` trained on a removed hospital

**Found by.** An independent test of the sites' engine.

**How it showed.** After a removal, the served model differed from "the same federation retrained from nothing", although it was exact. So it did at a site whose own layout was set aside.

**Cause.** The command took the hospitals from `cluster.json`, and the layouts from each `site.toml`. Neither says what is in service.

**Fix.** It asks the federation which hospitals belong, and each site how many shards it serves.

**Cost.** It refuses to compare if a hospital has joined that `cluster.json` does not list. It used to leave that hospital out in silence.

**Test.** `evaluate_retrains_no_removed_hospital_and_no_layout_that_is_set_aside`.
