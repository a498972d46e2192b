# A passing `ImportError` was blamed on the records

**Found by.** An independent test of ad13f11f, which had caused it.

**How it showed.** A learner reported a missing module with a `ValueError`. The module was away during one retraining, and the shard was left without a member for good. An audit then failed the honest site.

**Cause.** Every handled `ImportError` was taken for that of an optional library.

**Fix.** An error counts as the `ImportError` if the handler itself raises it. Any other error that follows a failed import must be absent on made-up rows too, whatever its type.

**Cost.** A learner that rejects a shard's records with `raise` inside `except ImportError` keeps its erasures open. It should do that after the handler.

**Tests.** `test_a_failed_import_is_a_fault_of_the_machine_if_its_handler_gives_up` and the case `import in a fit` of `test_a_passing_fault_that_spares_the_sample_costs_no_member` were seen to fail first.
