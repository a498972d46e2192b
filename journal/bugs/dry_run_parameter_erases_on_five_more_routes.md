# Five more routes erased in spite of `?dry_run=true`

**How it showed.** An independent test that followed leads from other tests and from a review of the design found it. The routes that set a limit on age, approve one draft or many, link ids and take charts all passed over the parameter. A misspelt `without` in a recovery's consent was passed over too.

**Cause.** That of [the first two routes](dry_run_parameter_erases.md). Eight types of body also dropped unknown fields.

**Fix.** The same check covers these routes. The bodies of recoveries, invitations, candidates, scores, switches, previews, audits and lists of patient ids refuse unknown fields. A candidate may still have the `spec` that `GET /v1/model` shows with a plan.

**Cost.** A misspelt field gets 422.

**Tests.** `tests/test_unknown_input.py`, which goes through every route of the OpenAPI document. It fails on the last release.
