# The Python client erased before it refused an unknown `wait`

**Who found it.** A test of the clients and connectors, on 84abcf5a. It left this as a lead.

**How it showed.** `erase(ids, wait="purged")` raised an error, although the patients were erased.

**The cause.** The state was first looked at by the wait that follows the request.

**The fix.** `erase` and `erase_stays` check it first.

**The test.** `test_an_unknown_state_to_wait_for_erases_nobody` in `tests/test_whole_calls.py`. It failed before the fix.
