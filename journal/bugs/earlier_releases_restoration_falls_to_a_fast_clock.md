# An earlier release's restoration falls to a fast clock

This is fixed: [no clock undoes a withdrawal or a restoration](../decisions/no-clock-undoes-a-withdrawal.md).

**Found by.** [A reading of the links](../reviews/third-attack-on-links.md). We then showed it on real processes.

**How it showed.** Release 9c4fe45 lost a withdrawal that it had taken under a clock that was two hours ahead, and then confirmed a restoration. The withdrawal returned after the upgrade, and an erasure left the linked id without a draft.

**The cause.** That release noted no restoration as unopposed. Releases from 6881317d on do.

**What was weighed.** We could treat all its restorations as unopposed. Each link that it had restored and that was rightly withdrawn later would then come back as a draft after a recovery, since both pasts leave the same words in the same order. We have not built that. The changelog says to restore such links again.

**The test.** [Its script](../../tests/known_bugs/fixed/earlier_releases_restoration_falls_to_a_fast_clock.py) now passes.
