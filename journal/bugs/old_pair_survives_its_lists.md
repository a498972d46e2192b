# A pair from an earlier release survived its lists

**How it showed.** Under an earlier release, two wrong lists both named one pair. Both were cancelled, and erasing one of the pair still erased the other. It is
[the bug that was fixed](two_cancelled_lists_still_erase_stranger.md) for lists that were first sent since.

**The cause.** Earlier releases wrote one bit for the second list, and nothing for a third. The ledger's record of the pair is therefore the same whether only the two wrong lists named it, or
a right one did too. Following the pair erases a stranger in the first case, and dropping it loses a confirmed link in the second.

**The fix** does neither. Once the list that made such a pair is cancelled, the pair is kept but no erasure follows it. If either end is erased, the link is a draft, and a person decides.
The ledger works that out whenever it reads the pair (`Links::is_orphan`), so it also holds for a list that was cancelled before the upgrade, and after a recovery. If a right list is sent again, the pair is followed as before.

**The tests.** `lists::a_pair_that_an_earlier_release_marked_falls_with_its_lists` in `crates/protocol`, and the one after it.

**What it cost.** A right link of that kind now needs an approval. Hubs keep an index of the lists that were withdrawn or cancelled, so snapshots have a new format.
