# Waiting requests crowd out loads and other requests

**Found by.** An outside test of large loads and floods.

**How it showed.** A holder was down, and 4,500 single requests waited with `?wait=complete` at another site. That site then refused loads, new requests and the network's status with "too many requests are waiting for the ledger".

**The cause,** as read from the code. All of a site's calls share the 4,096 places of `REQUESTS_MAX` in `crates/site-rules/src/core.rs`. A lookup that only waits keeps its place for 30 s, even if its client has hung up, and the lanes admit twice as many.

**It is open.** No fix has been tried. Waits need a bound of their own.

**The test.** [Its script](../../tests/known_bugs/overload/waiting_erasures_crowd_out_loads_and_requests.py) is an expected failure, which runs only [on demand](../../tests/known_bugs/README.md).
