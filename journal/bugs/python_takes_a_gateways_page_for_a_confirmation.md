# A gateway's page passed for a confirmation

**How it showed.** A later independent test of the clients and connectors found it. A proxy redirected `lift_retention()` to a maintenance page. The call returned, and the limit went on erasing stays.

**Cause.** The client followed the redirection as a `GET`, and took any success.

**Fix.** A success counts only if it answers the same method, and is JSON or an empty 202 or 204. Anything else is an unknown outcome, and is tried again. The commands follow only redirections that keep the request, and the console follows none.

**Cost.** None.

**Tests.** `test_a_gateways_error_is_no_refusal` in `tests/test_gateway.py`.
