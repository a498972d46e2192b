# An identifier lagged behind the lost completion of its own request

**Who found it.** The simulator's test of keepers, with seed 100010322. The rule that nobody is called `not_found` while a hospital is unsure had brought the bug in.

**How it showed.** A request completed as `not_found` on a ledger that had lost a link unseen. After a recovery the link was back, and the request gained a second identifier. The first was complete again at once, while the second waited for an unsure hospital. So a certificate covered an identifier whose own erasure was open.

**The cause.** A completion that a lost history has reported is exempt from every wait for people. That was judged for each identifier alone, although all identifiers of one request take their steps together.

**The fix.** Such a completion is proved again together with any identifier that its request has gained. Its status stays `complete`, with the times, the outcome and the unsure hospitals that it had.

**What else was weighed.** Exempting the gained identifier too would call it `not_found` beside an unsure hospital. Our first try made the completion wait for every identifier of the person, also those of earlier requests. Seed 100010286 then withheld a certificate for no reason.

**What it costs.** In this case the certificate gets 503 until the draft is decided or the loss is written off. The simulator had to learn that such a status keeps its old list of unsure hospitals while it waits.

**The test.** `a_lost_completion_is_proved_again_together_with_an_identifier_that_it_has_gained` in `crates/protocol/tests/leader/last_steps.rs`, and the seed itself, which failed without the fix.
