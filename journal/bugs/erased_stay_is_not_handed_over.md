# An erased stay is not handed over

**Found by.** An outside test of the last mends after 0718e156.

**How it showed.** With `--learner trees` and 300,000 records, a site refused every prediction for 0.6 to 0.9 s after a stay's erasure. Erasing the whole patient refused none. 0718e156 refuses in the same way.

**The cause,** as read from the code. `holders_to_reprieve` finds an erasure's holders in the rosters, and a stay's id is on no roster. The unit tests of d59c3cc2 give the stay its reprieve by hand, so they did not notice.

**It is open.** The ledger could give the asking site that reprieve. That would switch on `Incumbent::erase_stay`, which has never run in a real site, so it needs the simulator and an outside test first. Until then the simulator holds a stay to the strict rule.

**The test.** [Its script](../../tests/known_bugs/overload/erased_stay_is_not_handed_over.py) is an expected failure. It must ask during the replay, so it runs only on demand.
