# The simulator took a returned request for a step back

**Who found it.** The simulator's seed 100010151, once its officers began to repeat decisions and so sent every seed with links down another path. Seed 100533233 had shown the same earlier.

**How it showed.** In a halt, six complete erasures were said to have stopped being fenced.

**The cause.** The oracle was wrong, and their statuses said `complete` throughout. One entry brought back a link among them, which left their person unresolved. A later one brought back the request for a linked identifier, which they then named in `unfinished`.
The oracle counts such a person as growing and not fenced, and excused that only in the entry that brings a link.

**The fix.** It is also excused in the entry that brings back a request which the complete erasure names. That a completion never changes is still checked for every entry.

**The test.** That seed is among those of `seeds_that_strike_the_keepers_keep_every_promise`.
