# An attack on the fixes for risks, audits and the bounds on one request

A reader who had not written these fixes tried to break them with real processes, on a busy machine. For the bounds, the site had 2 GiB to spare.

## What broke

- [A table that is sorted by hour, or two large tables at once,](../bugs/sorted_table_kills_site.md) aborted the site. Fixed.
- [Four lookups of one erasure](../bugs/references_exhaust_site.md) aborted it. Fixed.
- [An honest list of 50,000 linked ids](../bugs/linked_list_stalls_the_leader.md) stopped every hospital's predictions, before these fixes too. Fixed.
- [An audit that passes in part exits with 0](../bugs/audit_in_part_exits_with_0.md). Fixed.

## What held

- With and without empty hours, `ridge` and `mlp` gave the same risk, warnings and drivers, singly and through CDS Hooks. Twins of three hospitals had the same version and the same risks in a batch.
- A year in intensive care loads with `tamsin load`, and gets the same risk singly and from a card with 61,320 observations.
- The site survived lists of 60 MB, cards with a million observations or components, 100 explained stays of 20,000 hours at once, and 64 previews or 32 reviewed requests with 500,000 linked identifiers each.
  Eight of those at once did not delay another hospital. It also survived 32 reads at once of a draft of 300,000 identifiers, but all got 503.
- Of 37 audits of an honest site during a storm, none failed. Four gave no verdict with a patience of 3 s.

By reading, a request whose body is whole can still wait for room, and then act although its token was revoked meanwhile. That [has since been fixed](../bugs/revoked_token_still_erases.md).
Exports, the trail and search were only read; they work a page at a time. Certificates were only read too.

## The tests that those fixes changed

| test | verdict |
|---|---|
| `names_seeds_and_placements_are_pinned` | As strict. The contribution's name had to change with the checkpoints' digests, and the other pinned name did not. |
| `base::with_every_member_tainted_the_base_serves_as_if_it_were_alone` | It lost `min_serving_share = 0.9`, which now asks for a refusal. It checks the same under the default, and `depleted` checks the setting. |
| the tests in `site/src/extent.rs` | Stricter: missing members now demand a warning, or a refusal. |
| the test in `worker/src/installation.rs` | As strict. Its row needs a measurement in order to reach the worker. |
| the new tests of a tainted checkpoint and of refusing in a storm | Each fails when its check is taken out of the code. |
