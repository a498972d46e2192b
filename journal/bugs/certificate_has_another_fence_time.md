# An erasure had one time of its fence in the status, and another in its certificate

**How it showed.** [The check of the promises](../reviews/checking-the-promises.md) left a site out of a recovery. An erasure was fenced meanwhile, and the site then returned and turned out to be a holder.
The certificate's `fenced_at` was ten seconds later than the status's.

**Cause.** A holder that turns up has the fence written again, so that its clean slot can be proven. [An earlier fix](../reviews/suspects-order.md) made the status keep the first time, and the certificate still showed the second.

**Fix.** Such a certificate also names the entry of the first fence, under the hub's signature, and shows its time. It proves the second fence as before, and `tamsin verify` says which time rests on the hub's word.

**Test.** `the_time_of_the_fence_is_that_of_the_status_when_a_holder_has_turned_up` in `crates/proof`, which also changes each field of such a certificate in turn.

**Cost.** These certificates have one more field, `first_fence`. Others keep their layout.
