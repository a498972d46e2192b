# What catches each planted bug

These results stood in docs/planted-bugs.md until 0.2.0, and are kept here as they were written. [The manual](../../docs/planted-bugs.md) says how to plant the bugs.

Each was caught when last run (a 32-core VM busy with other work), but they have not all been run since the latest fixes, and a few not since contributions were sealed. The counts below predate that change to the
protocol, and `acknowledge-before-durable` has not been run since its edit was refitted to them. Seeds are given where the simulator is one of the named tests.

At c5eeff2, the bugs whose edits are in files of `crates/protocol` that had changed since 9fb2c36 were planted again. Two had to be refitted, `removed-site-erases` and `ignore-the-position`, and the others were caught as they were.
Those others ran only until the first seed that failed in the expected words, so their counts are older.

## Undoing the fixes since 0.1

Most of these put back a bug that 0.1 had. The simulator ran its stock seeds, and `tamsin-lab chaos` every kind of fault that it has:

```sh
scripts/planted-bugs --chaos "--sites 4 --records 60k --hubs 3 --shards 4 --slices 4 --lease 1500ms \
    --duration 30s --rate 200 --erasures 8 --storm 40 --patience 1m --learner ridge --seed 1"
```

| bug | the test that catches it | failing seeds of 10,000 | `tamsin-lab chaos`, where it was run |
|---|---|---|---|
| `unchecked-keys` | `no_flipped_bit_changes_a_node_unnoticed` | | `gone`, `twin` and five others broken |
| `unknown-roster-holds-nobody` | the simulator | 141 | |
| `recovery-forgets-the-erased` | the simulator | 1,506 | |
| `recovery-forgets-the-model` | the simulator | 590 | |
| `old-member-stands-in`, `subset-under-the-whole-name`, `skipped-versions-are-forgotten` | the simulator | | |
| `stale-members` | `a_restart_changes_no_versions_bits…`, `shared_python_members_reveal…` | | `one-function` broken, [by the faults made for it](a-restart-as-the-oracle.md); with `--python`, `forgotten` too |
| `stale-own-members` | `python_members_at_home_reveal…` | | with `--python`, [`forgotten` broken](../decisions/members-that-tell.md#can-it-fail) |
| `unchecked-approvals` | `an_approval_counts_once…` | | |
| `decisions-rolled-back` | `a_site_is_not_taken_back…` | | |
| `stale-candidate-scores` | `a_scoring_that_an_erasure_overtakes…` | | |
| `recovery-forgets-lost-records` | the simulator | 63 | |
| `loss-judged-by-shape` | `no_loss_is_silent…`, `an_old_export_does_not_pass…` | | `records-kept` broken |
| `loads-unnoted-while-missing` | `no_loss_is_silent…`, `rows_that_came_while_others_were_missing…` | | `records-kept` broken |
| `removed-site-erases` | the simulator | 939 | |
| `removed-site-forges` | the simulator | 436 | |
| `removed-site-enrols` | `the_model_and_a_removal_survive…` | | |
| `removed-site-floods` | the simulator | 122 | |
| `removed-site-halts` | the simulator | 494 | |
| `retire-by-position` | `a_replayed_erasure_retires_exactly…` | 4,606 | |
| `deletion-not-synced` | the simulator | 8,163 | |
| `offer-hides-a-reprieve`, `takeover-restarts-a-reprieve` | the simulator, with members that serve while retraining | 895 and 3, of 2,000 | |

Those with a verdict in the last column had one chaos run, of about four minutes and 100,000 requests. Two runs without a bug broke no promise. Each of the two about
lost records showed in a single reply, so another run may miss it.

`removed-site-erases` at first survived every seed. The simulator's intruder sent a false attestation along with its calls, and the
hub hung up before it read them. It now sends that last.

It survived again at 9fb2c36, because its edit no longer let anybody erase. That edit had a removed hospital heard like a member during a halt, when a member can only give requests back.
Since d54e433 the hub takes those from a removed hospital too, but only with its own receipts. There are now three bugs in its place: `removed-site-erases` allows a new request,
`removed-site-forges` skips the check of a receipt, and `removed-site-enrols` is the old edit, which still lets a removed hospital add to its roster. The simulator's intruder does not try that.

## The purge before the retraining

| bug | the test that catches it |
|---|---|
| `write-after-the-purge` | the simulator, with links |
| `purged-without-a-holder` | the same |
| `held-purge-dated-early` | the same |
| `purge-overtakes-a-write` | `a_purge_waits_for_a_tainted_checkpoint…` |
| `restart-forgets-the-contribution` | `a_contributed_checkpoint_is_named_throughout…` |
| `purge-restarts-the-run` | `a_run_goes_on_in_memory…` |

## A touch beside an entry

| bug | the test that catches it |
|---|---|
| `a-touch-counts-for-the-entry` | the simulator |
| `a-failed-touch-grants` | `a_touch_that_fails_says_nothing…`; the simulator's seeds with slow entries miss it |
| `a-touch-ignores-a-lapse` | `a_touch_grants_no_lease_to_a_run…` |

## Links

| bug | the test that catches it | failing seeds of 10,000 |
|---|---|---|
| `complete-before-the-rest-of-the-person` | the simulator, with links | 6,414 |
| `ignore-a-restored-link` | the same | 8 |
| `follow-a-withdrawn-link` | the same | 2,653 |
| `restore-the-first-copy-of-a-link` | the same | 1,549 |
| `cross-a-late-link` | the same | 7,311 |
| `ignore-the-position` | `a_request_that_returns_follows_no_link…` | 2 |
| `ignore-the-position-and-the-doubt` | the simulator, with links | 8 |
| `ignore-the-review` | the same | 883 |
| `approve-a-cancelled-draft` | the same | 1,845 |
| `cancel-an-approved-draft` | the same | 1,493 |
| `resend-overrules-a-withdrawal` | the same | 5,693 |
| `status-hides-a-draft` | the same | 7,225 |
| `the-higher-epoch-wins` | `a_restoration_from_a_lost_epoch…` | 0 |
| `cross-a-contested-number`, `merge-by-a-shared-number` | the simulator, with charts | |

These counts are against [the reference model](../../tools/simulator/README.md#who-is-erased), with sealed contributions.

`ignore-the-position` no longer erases a stranger in those seeds, and the two that fail lack a draft. A link that comes after a lost request is as a rule made while a hospital is unheard, and the ledger's remark on that is a second guard.
With both guards gone, only one of the eight seeds erases a stranger. So the simulator is a weak check of this rule, and the test in `crates/protocol` is the one to rely on.

## Older bugs

| bug | the test that catches it | failing seeds of 10,000 | 0.1's `tamsin chaos` |
|---|---|---|---|
| `acknowledge-before-durable` | the simulator | 9,581 | missed |
| `acknowledge-a-lost-write` | `nothing_is_said_before_the_write_succeeds…` | | missed |
| `ledger-not-synced` | `an_entry_that_cannot_be_synced_is_not_appended` | | missed |
| `request-not-synced` | `a_save_is_not_durable_unless_both_files_are_synced` | | missed |
| `records-not-synced` | `the_process_or_the_power_may_go_at_each_file_call` | | missed |
| `skip-the-lease-wait` | `a_silent_bystander_is_waited_for_exactly_one_lease` | 7,347 | `fenced` broken |
| `forget-inherited-leases` | the simulator | 58 | `fenced` broken, in the second run |
| `lease-from-the-grant` | the simulator | 94 | missed |
| `serve-without-a-lease` | `a_paused_bystander_never_answers_from_a_fenced_version` | | `fenced` broken |
| `complete-without-a-silent-holder` | `a_silent_holder_loses_its_slot…` | 6,220 | a hub aborts |
| `publish-a-stale-retrain` | `a_silent_holder_loses_its_slot…` | 8 | missed |
| `enrol-the-erased` | `an_erased_patient_cannot_be_enrolled` | 7,848 | a hub aborts |
| `serve-from-a-backup` | the simulator | 904 | missed |
| `collect-a-needed-checkpoint` | `replay_costs_the_later_slices…` | | missed |
| `keep-tainted-checkpoints` | `replaying_leaves_no_trace` | | missed |
| `keep-erased-records` | `subtracting_leaves_no_trace` | | missed |
| `drop-optimizer-state` | `training_resumes_from_a_checkpoint…`, and the golden digests | | missed |
| `subtraction-leaves-a-trace` | `subtracting_is_exact` | | `twin` broken |

`publish-a-stale-retrain` failed 45 seeds in 0.1, with fewer kinds of fault and a stand-in for the erasure engine, and now only 8. The tests for `ledger-not-synced` and
`request-not-synced` were written for the purpose, since a killed process keeps its unsynced writes. So was
that for `drop-optimizer-state`, which only golden digests would have noticed: a twin has the same bug.

### What 0.1's chaos test saw of them

This was measured on 0.1, when it had twelve kinds of fault.

```sh
scripts/planted-bugs --chaos "--sites 4 --records 120k --hubs 3 --shards 4 --slices 4 --lease 1500ms \
    --duration 30s --rate 200 --erasures 8 --storm 40 --patience 1m --learner curvature --seed 1"
```

Each bug had one such run, with about ten faults; the two about checkpoints and the optimizer's had
`--learner mlp --seed 2`. Four that were missed (`acknowledge-a-lost-write`, `forget-inherited-leases`,
`lease-from-the-grant`, `publish-a-stale-retrain`) had a second, with `--duration 60s --learner mlp --seed 3
--faults pause-site,pause-leader,kill-leader-and-site`. None of the six runs without a bug broke a promise.

It found four by their broken promise. Two more ended the run, because a hub could not make a certificate for
an erasure that was falsely complete. It missed twelve, so a clean run says little about these:

- It sees only what clients see, not what lies on a disk, nor work that is done twice.
- Its faults on one machine drop no unsynced write.
- Its twin is trained by the same code.
- In half a minute it seldom meets a race that the simulator meets in one seed of a hundred.
