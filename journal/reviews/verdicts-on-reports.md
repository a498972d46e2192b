# What became of the admitted faults and leads about reports?

These concern the audit trail, certificates, audits and the console. They came from our own documents' admissions and from independent tests of d5d8d780. "By reading" means that nothing was run.

## Fixed

| fault | where |
|---|---|
| A site that was rolled back just after a 202 lost the request's case, and marked no gap. | [An answer waits for its events.](../decisions/an-answer-waits-for-its-events.md) |
| A request was acknowledged after three seconds without its deposit, and events of the last second were lost without a gap. | The same page. What is left of this is below. |
| `tamsin verify` exited with 0 for a person who was not wholly erased, or an open addendum. | [It exits with 4.](../bugs/verify_passes_person_who_is_not_wholly_erased.md) |
| `tamsin audit` exited with 0 after retraining with the audited site's own worker. | [It exits with 4.](../bugs/audit_passes_site_whose_worker_uses_erased_patient.md) |
| On a narrow link an emptied site never got its trail back. | [The question waits longer.](../bugs/narrow_link_never_returns_large_pieces_of_trail.md) It was run at 400 kbit/s. |
| The runbook's restore deleted later audit reports. | [It keeps them.](../bugs/restore_deletes_later_audit_reports.md) |
| A backup from between a loss and its mark dated the gap too late. | [It was reproduced and fixed.](../bugs/backup_before_the_mark_of_a_gap_dates_it_too_late.md) |
| The console's warning left out `unwitnessed`, and seven faults of its screens remained. | [Each has a test in a browser.](../bugs/console_shows_a_stay_as_a_patient.md) |
| The preview of a limit on age was not in the trail. | It is recorded as `previewed`. `test_old_stays_leave_exactly_and_only_after_a_preview` checks that. |

## Stated limits

All of these were judged by reading.

| limit | why it stays |
|---|---|
| A sign-in, refusal or certificate of the last second, a look-up from while no hub answered or the quota for marks was used up, and a removed hospital's events can be lost without a gap, if the site's disks go back first. | Only the ledger can show a loss. Refusing those calls without a hub would refuse an operator's questions in an outage, and the consent to a recovery. No acknowledged request is among them, and [the guide](../../docs/reference/audit-trail.md#gaps) says so. |
| `POST /v1/audit` writes nothing to the trail. | It looks nobody up and changes nothing. It gives an auditor the site's own roster as pseudonyms, and one audit repeats it for as long as the site is busy. The signed report is the record of an audit. Promise 148 does not name it. |
| `tamsin verify` without `--strict` passes a certificate for which the hub spoke for a silent hospital. | A true certificate must verify while a bystander is down. The text names the hospital, and `--strict` fails it. |
| A certificate cannot name retired checkpoints that a crash or a lost disk took before the purge was attested. | Those checkpoints are gone, which is what the certificate is about. Its holders and times are right, and [the guarantees](../../docs/guarantees.md) state the omission. |
| A site of over about 5M records passes an audit only in part, and under serving while retraining a correction defeats a shard's audit until its next run. | The audit then says so and does not exit with 0, so no answer is wrong. A full pass needs an audit that spans several readings, which is new work. |
| The trail and the export are not signed. | Whoever controls a site's machine has its key too, so a signature would prove nothing against them. Each id in an export leads to a certificate that other parties signed. |
| A certificate's roster proofs are not salted, so a hospital can test whether a patient is a neighbour in a proof. | It needs the federation's pseudonym key, and a hospital with that key can already preview any id. The proof also tells it which hospital lists that neighbour, and leaves no line in a trail. No id is disclosed. Salts would change every roster commitment and certificate. |

## Open, and not attempted

These need a dishonest member, and a design that we do not have. Only two have an expected failure: the hidden fence in `open_bugs` of `crates/protocol`, and the missing holder in the tests of certificates in `crates/proof`. [The security page](../../docs/security.md) states them.

- **One dishonest leading hub** can certify an erasure without a holder by calling it unreachable, or with too few of a person's identifiers. It can also serve past a fence, or put an older contribution back. `--strict` catches the first. For the second, [each site could sign the links that it knows](../decisions/the-list-is-the-hubs-word.md), which needs new stored state at sites and a second proof in each certificate.
- **A dishonest hospital** can attest falsely until it is audited, claim to be too busy for an audit, or poison its members. An audit that cannot judge never exits with 0.

An erasure that says `not_found` while a hospital is unsure of it, and one that says `erased` after a load that was refused, are judged with the faults of drafts.
