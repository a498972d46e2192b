# Two cancelled lists still erased a stranger

**How it showed.** Two wrong lists both named one pair. Both were cancelled, and erasing one of the pair still erased the other.

**The cause.** The ledger kept one record for each pair, owned by one list, and one bit to say that some other list had named it too. The first
cancellation spared the pair for that bit, and the second did not own it.

**The fix.** A pair now keeps every *word* on it: each list that made or restored it, each cancelled list, and its last withdrawals (`state/pair.rs`).
It holds while one list's word stands. Which words stand depends only on the set, so a recovery may bring them back in any order. Cancelling the last
list closes the pair to new lists, as before.

We did not put a list of lists in the link, because a receipt has a fixed size and old receipts must stay valid. A word is the old record, with one
new state.

Our first version kept a withdrawal for each row of one call that named the pair, so that one call could make a pair of any length. Equal withdrawals
now count once.

**The test.** `lists::a_pair_holds_until_every_list_that_names_it_is_cancelled` in `crates/protocol`, with the other tests of that file. The
simulator's reference model (`links.rs`) now follows overlapping lists too.

**What it cost.** A second list for a pair is now written to the ledger, and has a receipt. A pair takes no new list once it has 96 words, and keeps
16 repeats of one restoration. Old ledgers are read as before; a pair that has the old bit [becomes a draft](old_pair_survives_its_lists.md) after a cancellation, since nothing says which
list set it. Snapshots and messages have new formats.
