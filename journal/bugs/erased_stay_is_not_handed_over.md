# An erased stay is not handed over

**Found by.** An outside test of the last mends after 0718e156.

**How it showed.** With `--learner trees` and 300,000 records, a site refused every prediction for 0.6 to 0.9 s after a stay's erasure. Erasing the whole patient refused none. 0718e156 refuses in the same way.

**The cause.** `holders_to_reprieve` found an erasure's holders in the rosters, and a stay's id is on no roster. The unit tests of d59c3cc2 give the stay its reprieve by hand, so they did not notice.

**The fix.** The site that asks gets a handover for the stay, and for each alias that it holds itself. Without the aliases, an id in odd capitals would still have stopped the member.
A stay is purged while its member serves from memory, so a welcome goes on listing its reprieve after the purge.

**What the promises say.** Promise 83 gives a stay the time limit of promise 18, which a handover keeps. Promise 135 denies it an approved duration, and it still gets none.
The simulator had checked no time limit for stays, since they had no reprieves. It now holds them to the handover's.

**The tests.** `a_stay_and_its_own_alias_are_handed_over_but_get_no_approved_duration` in `crates/hub-rules/tests/leader/reprieves.rs`, the simulator's seeds from 750,000,000, and [the script](../../tests/known_bugs/fixed/overload/erased_stay_is_not_handed_over.py).

**The cost.** With members that matter, a stay's fence waits for the replay, as a patient's does.
