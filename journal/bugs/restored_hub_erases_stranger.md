# A restored hub erased a stranger, across a link that had been withdrawn

**How it showed.** A wrong link was withdrawn while the other hospital was down. The hub was restored from a backup while the site that had withdrawn it was down.
An erasure then followed the link, and purged a stranger for good.

**The cause.** A withdrawal was confirmed when one site had saved it, and the hub followed links however many sites it had yet to hear.
A halt is not enough, because an operator can recover `--without` the only site that knows.

**The fix** has two halves.

- A withdrawal, or the cancellation of a link's draft, is confirmed only once a second member has it on disk, unless there is only one member. After five seconds
  the caller gets 503, and may send it again (`hub/leader/copies.rs`). So with at most one member unheard, the ledger has every confirmed withdrawal. It has since been [raised to three members](withdrawal_lost_with_both_keepers.md).
- With two or more unheard, an erasure takes no linked identifier yet (`hub/held_back.rs`). The identifier that was asked for is purged, and the erasure stays `accepted`.
  The hospitals that hold the linked identifiers are left out of the model meanwhile. It goes on by itself when all but one are heard or removed.
  A request that rests on a review of linked identifiers gets 503 for that time, because the ledger does not keep what was shown.

**The tests.** `a_withdrawal_is_confirmed_only_once_a_second_member_has_saved_it` and the two named `while_two_members_are_away_*`, in `protocol/tests/leader/copies.rs`.

**The cost** is availability. No link can be withdrawn while every other hospital is down. While two members are unheard, linked erasures are not `fenced`, and each takes
whole hospitals out of the model, so many of them can lead to refused predictions. Leaving out single shards would need the holders to act on an erasure that may never happen.
