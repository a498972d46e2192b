# Waiting requests crowded out loads and other requests

**Found by.** An outside test of large loads and floods.

**How it showed.** A holder was down, and 4,500 single requests waited with `?wait=complete` at another site. That site then refused loads, new requests and the network's status with "too many requests are waiting for the ledger".

**The cause.** All of a site's calls shared the 4,096 places of `REQUESTS_MAX` in `crates/site-rules/src/core.rs`. A lookup that only waited kept its place for 30 s, even if its client had hung up, and the lanes admit twice as many.

**The fix.** Waits have 12,288 places of their own, which is more than the lanes admit. A wait gives its place up when its client goes.

**The test.** `waits_take_no_place_from_other_calls_and_only_they_end_when_their_client_goes` in `crates/hub-rules/tests/leader/lookups.rs` makes a request beside 10,000 waits. The finder's script passes too.

**The cost.** None was measured. The leader's bound on what it holds for one site is unchanged.
