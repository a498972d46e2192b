# An emptied keeper let a resumed hub serve a fenced patient

**Found by.** An independent test of the fixes to hubs and keepers.

**How it showed.** A hub was paused while a copy of it fenced an erasure, and then went on. One keeper that knew better was down, and the other had an empty disk. The third hospital got a lease and served the patient.

**The cause.** [The rule for resumed hubs](../decisions/a-hub-that-is-resumed.md) counted any keeper that had spoken, even one that said that it may have forgotten.

**The fix.** Such a keeper counts only once a session of its own has been cleared, or if every keeper is heard (`protocol/src/hub/recovery/continuity.rs`).

**What else was weighed.** Counting it again once it has saved a page would not do, since that page comes from the very hub that is in doubt.

**The cost.** Of three hospitals, if one is down, one is restored and the third has lost its lease, none predicts until the first is back, [unless the third has only restarted](../decisions/a-hub-that-is-resumed.md#a-site-that-only-restarts) or an operator steps in.

**The test.** `an_emptied_keeper_does_not_vouch_for_a_resumed_hub_even_once_it_has_saved_its_pages`.
