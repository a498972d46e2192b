# The trail named a later asker

**How it showed.** One request erased three linked ids, and somebody then asked for the second by name. After a recovery, the audit trail said that
the later request had erased the third.

**The cause.** The cause was inferred from the order of acceptance, which a recovery changes.

**The fix.** Each erasure has an `Origin`: its requester's keyed hash, and the identifier whose request took it along. The ledger writes it with the
request, and the request's receipt carries it.

It is an event of its own, because a request's encoding is hashed into certificates. Our first version named each identifier again, which made
requests about half as large again and failed the test of a site's quota. The event now counts runs of equal origins.

**The test.** `causes::the_trail_names_the_first_request_although_a_later_one_returns_ahead_of_it` in `crates/protocol`.

**What it cost.** By the sizes of the types, the ledger grows by about 10 bytes for each call and 35 for each linked person. Old entries, receipts and
certificates stay valid, and their causes are still inferred.
