# Look-ups in parallel passed an auditor's allowance

**Who found it.** An independent test of the fixes of bounds. The bug was a gap in [that allowance](audit_token_fills_the_hub.md).

**How it showed.** A client began 120 look-ups of 50,000 ids before the first had ended. Six million patients were answered, where two million are allowed.

**The cause.** The allowance was checked only when a call's head arrived.

**The fix.** It is checked again wherever the caller's right is: after the body has arrived and has been given room. A lane has room for only a few large calls at once.

**What else was weighed.** Charging each call in advance would be exact, but every route would have to say what it is going to record.

**What it costs.** The calls that are past that check together can still overdraw the allowance, and the caller then waits longer.

**The test.** `test_a_look_up_whose_body_comes_after_the_allowance_is_used_up_is_refused` in `tests/test_bounds.py`.
