# Drafts' ids repeated while the hub's clock was behind the ledger's order

**Who found it.** The simulator, in seeds 200000422 and 200000465, as soon as it checked that nobody comes to wait under an id that was listed without them.

**How it showed.** A chart's draft got the id of another patient's, so a decision on one would have been about both.

**The cause.** A draft's own id is the next position, but the ledger remembered only the positions of links and requests. While the clock is behind, positions go up by one, so the next entry gave the same one out again.

**The fix.** Filing a draft moves the ledger's last position past its id.

**The test.** `draft_ids::ids_do_not_repeat_while_the_ledgers_order_is_ahead_of_the_clock` in `crates/protocol/tests/leader`.
