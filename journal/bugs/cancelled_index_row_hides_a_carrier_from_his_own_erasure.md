# A cancelled row of an index hid a carrier from his own erasure

**Who found it.** An outside test of persons, on release 0718e156.

**How it showed.** An index wrongly matched Bob, with his number, to an erased patient, and an officer cancelled the row. Bob's later request by that number said `not_found`, while his chart had the number.

**The cause.** The cancellation also fell on the pair of Bob and his own number. His chart's word on that pair then counted for nothing, and only a repeated request looked at cancelled pairs.

**The fix.** A chart whose pair with its number was cancelled still has that number, and every request that meets the number gives it a draft. It is not erased unseen, since the number may be what caused the wrong match.

**The test.** `a_chart_whose_number_fell_with_a_cancelled_row_gets_a_draft` in the leader's tests.
