# A successor beside an earlier hub answered loads with 404

**Found by** an independent test of upgrades node by node.

**How it showed.** While the leading hub still ran d5d8d780, an upgraded successor whose predecessor had erased a stay answered every load with 404.

**The cause.** Such a hub cannot say which predecessors erased stays. The site expected the answer `NotFound`, but its own helper had already made an error of that.

**The fix.** It takes that error for the answer, and then needs one key for each predecessor, which it cannot check.

**The cost, and what is left.** Until the hubs are upgraded, a wrong key passes, as it did in d5d8d780.

**The test.** There is no ordinary test, since none has a running hub of d5d8d780. The finder's script was run with one.
