# Cancelling one batch left the other on offer

**Found by.** An outside test of the console.

**How it showed.** The dialog said that any other batch is withdrawn, but it stayed. Approving it was refused with reasons that did not include the true one.

**Cause.** A cancellation suspends the limit, and only the next look at the stays withdrew batches, up to ten minutes later.

**Fix.** The cancellation withdraws them before it is answered, and the refusal names a suspended limit.

**Test.** `test_cancelling_one_batch_withdraws_the_other` in `tests/test_console_accounts.py`.
