# `?dry_run=true` erased a patient for good

**How it showed.** An independent test of the clients and connectors found it. That parameter makes a registry's list a trial. On `/v1/erasures` and `/v1/erasures/stays` it was dropped unread, and the erasure went ahead.

**Cause.** Each route chose whether to refuse what it did not know, and most did not.

**Fix.** `crates/api/src/contract.rs` holds every request but a `GET` to the OpenAPI document, before its handler runs. A parameter that the route does not list gets 400, with the names that it does take. So does a body on a route that takes none. Predictions are exempt, since they store nothing and an EHR may add parameters to a hook's address.

**What else was weighed.** `deny_unknown_fields` on each type of options does nothing for a route that reads no query, and breaks one that reads its query as two types. Honouring `dry_run` would have mended one spelling of the mistake.

**Cost.** A program that sends a parameter which was never read must drop it.

**Tests.** `tests/test_unknown_input.py`, which goes through every route of the OpenAPI document. It fails on the last release.
