# A pair from an earlier release survives its lists

**This is open.** Under an earlier release, two wrong lists both named one pair. After the upgrade both are cancelled, and erasing one of the pair still erases the other. It is
[the bug that is fixed](two_cancelled_lists_still_erase_stranger.md) for lists that were first sent since.

**The cause.** Earlier releases wrote one bit for the second list, and nothing for a third. The ledger's record of the pair is therefore the same whether only the two wrong lists named it, or
a right one did too. No rule can be right for both ledgers. Keeping the pair erases a stranger in the first, and dropping it loses a confirmed link in the second.
The pair is kept, as the release that wrote it would have done.

**What to do.** A preview shows that the two are still joined, and a withdrawal ends that whatever lists named them.

**The test.** `lists::a_pair_that_an_earlier_release_marked_falls_with_its_lists` in `crates/protocol` is expected to fail.
