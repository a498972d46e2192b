# The commands gave up on a slow line, however steadily it flowed

**Found by.** An outside test of the clients and connectors.

**How it showed.** At 2 Mbit/s, `tamsin trail --csv` could never fetch a trail of 400,000 ids. At 0.5 Mbit/s, `tamsin load` could never store one request. Both asked whether the site was running.

**The cause.** The client allowed each call 120 s in all.

**The fix.** It allows 120 s of silence. It cannot see how far its own request has got, so it adds the time that this takes at 32 KiB a second.

**The test.** `a_call_is_given_up_for_silence_and_not_for_length` in `crates/client/src/client/tests.rs` covers the reply. The outside test's script showed the request too.

**What it costs.** A load of 8 MiB to a frozen site is given up after 376 s, and not after 120.
