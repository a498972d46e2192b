# Which bugs of the unreleased version 0.2.0 does d5d8d780 have?

Commit 448a45db keeps the files of 1cc3ada1, a version 0.2.0 that was built on d5d8d780 and that CI refused. Its own commits were not kept, and eaeeece7 merges it without changing a file. Its features were dropped, but it also fixed older bugs. We read its known issues, its changelog, and its journal's pages on attacks, fixes and last checks.

**Nothing was run for this page.** "By the code" means that we compared the code of both commits. "By its journal" means that we rely on that version's own account, and chose the files of the fix from the list of changed files. A named script is an earlier reproduction of the same bug. We did not read its pages on speed, on planted bugs or on most features' designs, nor most changes to tests, so a fix may have been missed.

Rust paths are under `crates/`. In d5d8d780, `hub-rules` and `site-rules` are both part of `protocol`.

| bug | does d5d8d780 have it? | fix and test in 448a45db | what depends on the features |
|---|---|---|---|
| A reviewed request comes back from a lost ledger without its linked ids, if only one holder had saved it. The erasure completes while the person's other chart only waits in a draft, against promise 37. | Yes, by the code, and seed 73001 of the promise check showed it on d5d8d780 itself. **It was not listed.** | `companions_of` replaces `earlier_requests` in `hub-rules/src/state/receipts.rs`, and is called in `hub/leader/announce.rs`. The test is `a_reviewed_request_that_only_one_holder_has_saved_erases_all_that_was_shown_and_no_more` in `hub-rules/tests/leader/drafts.rs`. | Nothing does. The fix is one condition. |
| A successor stores the stays that its predecessor erased. | Yes; see `successor_stores_erased_stay`. | An alias travels with the request, in `protocol/src/stay_id.rs`, `store/src/erased_stays.rs` and `site/src/stays.rs`. The test is in `tests/test_stay_erasure.py`. | It changes formats, and shares its rule for other secrets with new keys. |
| Hubs that have lost everything take that for a first start, so an emptied hospital stores an erased patient. | Yes; see `emptied_hub_and_site_store_erased_patient`. | The first start uses up a permit, in `node/src/permit.rs` and `hub/src/founding.rs`. The tests are in `tests/test_founding.py`. | It needs the new command `tamsin found`, and touches changing the hubs slightly. |
| Joining two histories keeps an older date of admission, so a limit on age erases a stay early. | Yes; see `returning_mirror_loses_corrected_date`. | The later correction wins, in `store/src/dates.rs`. | Nothing appears to. |
| A site that is rolled back just after a request loses its case and marks no gap. | Yes; see `rollback_after_request_loses_its_case_without_gap`. | A request names the trail's last event, in `hub-rules/src/state/trail.rs` and `office/src/chronicle.rs`. The tests are `tests/test_acknowledged_cases.py` and `hub-rules/tests/leader/request_marks.rs`. | Nothing appears to, but it changes `Call::Erase` and the ledger's entries. |
| `tamsin learner inputs` writes stays that are erased or set aside. | Yes; see `inputs_file_has_an_erased_stay` and `inputs_file_has_stays_that_wait_in_a_draft`. | It writes only what the site holds, in `api/src/routes/inputs.rs` and `tamsin/src/commands/inputs.rs`. The test is in `tests/test_inputs_file.py`. | Only the check of stays after a new consent does. |
| The file for a batch of old stays passes `tamsin verify` with any of its certificates left out. Each remaining certificate is still true. | Yes, by the code: `check` in `tamsin/src/commands/verify.rs` judges each part alone. **It was not listed.** | The file ends with a list of digests, in `proof/src/case/`, whose `tests.rs` tests it. | The whole fix is part of the case file. |
| A site that waits for a later part of its roster from a new leader gets no renewal of its lease, and so may refuse predictions. | Yes, by its journal. The refusals at 400 hospitals were listed, but **this possible cause was not.** | The fix is among `hub/leader/welcome.rs`, `hub/leader/receive.rs` and `hub/roster_transfer.rs` in `hub-rules/src`. The test is `a_new_leader_sends_rosters_one_part_a_write_and_renews_every_lease_meanwhile` in `hub-rules/tests/leader/limits.rs`. | The test needs only its names changed. |
| A welcome lists all erased stays in one message, and a new leader is slow after many storms. | Yes, by its journal, and both were listed. | Stays go in parts, in `hub-rules/src/hub/stay_transfer.rs`, and the sweep stays within 131,072 erasures. The gain was never measured. | The parts need a new message. |
| A CDS Hooks card with a risk of 26% is only `info`. | Yes, by its journal. That was intended, and was not listed. | See `api/src/routes/cds.rs` and `tests/test_fhir.py`. | It needs the new setting `alert_threshold`. |
| A Ray test fails if any process ends while `processes()` in `tests/ray_cluster.py` lists `/proc`. This failure is why CI refused 0.2.0. | Yes, by the code. The failure was listed, but **its cause was not:** `Path.glob` itself raises `ProcessLookupError`, outside the `suppress`. | There is no fix. Listing the folder with `os.listdir`, and reading each file inside the `suppress`, would do. | Nothing does. |
| Four checks are too loose: the simulator's excuse for a disk that was ever full, the judges of promises 18 and 82 after a lost ledger, and the test of a failed commit. | Yes, by its journal. Only the first was listed. | See `tools/simulator/src/stays.rs`, `scripts/promises/` and `hub/src/database/tests.rs`. | Nothing appears to. |
| Simulator seed 23024887 finds a purged patient at a restored site. The model is probably wrong. | Its journal says that the seed fails on d5d8d780 too. **It was not listed.** | There is no fix. | Nothing does. |
| Chaos with seed 770105 fails `recovers` on a busy machine, since an emptied site's resend takes over 300 s. | Its journal shows that on d5d8d780. The seed was listed as having no verdict. | There is no fix. | Nothing does. |

Promises 52 and 69 each broke once on 0.2.0 at a load near 1,000. The cause was not proved, so we cannot say whether d5d8d780 shares it. The older known issues in that version's README, such as false `records_missing` and a hub's growing memory, were listed already and have no fix there.

## Those that do not apply

These lie in features that d5d8d780 lacks.

- The bugs of consenting again do not apply. They include a stranger's consent that covers the patient, a consent that a backup brings back (seed 1123002323), and a request that is filed under two cases.
- The false `fenced`, the unreachable federation and the locked-out hospital each need a change of hubs.
- The stay that returns in a found folder, and the missing warning of `tamsin key install`, each need a new key.
- The lost pulse and the two patients under one retired id belong to the ward.
- The breaks of promise 78 came from a probe that spanned a hub's restart during a change of hubs.

Its journal also calls two older reports fixed: plain HTTP to the same machine through `HTTP_PROXY`, and an issuer that signs for a founder below its own name. The code of d5d8d780 already has a guard for each, in `api/src/outbound.rs` and `node/src/tls/authority.rs`.

## What became of the unlisted ones

[The reviewed request](reviewed_request_returns_without_its_links.md), [the Ray test](ray_test_fails_when_a_process_ends.md) and [the batch's file](batch_file_passes_with_certificates_left_out.md) are fixed. The founder's issuer and the proxy
are no bugs of d5d8d780, as `a_site_cannot_pose_as_one_whose_name_lies_below_its_own` and `test_a_notice_in_plain_http_goes_through_no_proxy` show. The loose checks and the two failing seeds have [their verdicts](../reviews/verdicts-on-the-checks.md).
[The missing renewal](roster_in_parts_lets_a_lease_run_out.md) is fixed.
