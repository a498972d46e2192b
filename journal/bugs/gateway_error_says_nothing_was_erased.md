# After a gateway's error, the command said that nothing was accepted

**How it showed.** An independent test that followed leads from other tests and from a review of the design found it. A proxy passed a request on and answered 504. `tamsin erase` printed "no erasure was accepted", but the patient was erased.

**Cause.** Only 503 and a lost connection counted as an unknown outcome.

**Fix.** Both clients try again after any 5xx. `tamsin erase` remembers that a try had an unknown outcome, and says so even if a later try is refused for its token. The Python client adds a note to the same effect. The console says that a press may or may not have taken effect.

**Cost.** A gateway that always fails costs the client's whole patience.

**Tests.** `test_a_gateways_error_is_no_refusal` in `tests/test_gateway.py`. It fails on the last release.
