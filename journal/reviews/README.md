# Reviews

Independent tests, second readings of the code and of the fault tests, and the verdicts on what they found.

- [What did outside tests find at the system's limits?](outside-tests-at-the-limits.md)
- [What did outside tests find in the work on storms?](outside-tests-of-the-faster-storm.md)
- [What did outside tests find in 0718e156, and in the fixes after it?](outside-tests-of-0718e156.md)
- [Where does the release stand?](where-the-release-stands.md)
- [Are the changed tests as strict, and does the faster storm lose anything?](second-reading-and-test-of-the-faster-storm.md)
- [Does the ward give wrong answers to an outside tester?](outside-test-of-the-ward.md)
- [Which seeds failed before release 0.2.0?](seeds-that-failed-before-0.2.md)
- [Work that was lost](work-that-was-lost.md)
- [What did a second reading of addenda find?](attacking-addenda.md)
- [Which limits have no fix, and why?](limits-without-a-fix.md)
- [An outside test of lists](outside-test-of-lists.md)
- [An outside test of loads](outside-test-of-loads.md)
- [An outside test of who is one person](outside-test-of-persons.md)
- [An outside test of restores](outside-test-of-restores.md)
- [Lists, their receipts and the holders' table, under faults](outside-test-of-the-storms-lists.md)
- [Testing the trees, and "stored nothing"](outside-test-of-trees.md)
- [An outside test of what members are worth](outside-test-of-worth.md)
- [Does every open bug have a test that shows it?](showing-the-open-bugs.md)
- [Where do the redesigns stand?](where-the-redesigns-stand.md)
- [Where does the storm stand?](where-the-storm-stands.md)
- [Was it right to loosen the bound for a hospital without records?](the-newcomers-bound.md) No: the sample was too small.
- [A second reading](a-second-reading.md): bugs in what the simulator leaves out.
- [Does Tamsin keep its promises, seen from outside?](checking-the-promises.md) Every run of the check, and what it cannot see.
- [Are the changed fault tests as strict as before?](checking-the-changed-fault-tests.md) Most are, and each of the others has a proposed tightening.
- [Did the redesigns loosen the checks?](second-reading-of-the-redesigns.md) A few, and one changed test hid the erasure of a stranger.
- [Where do the fixes of d5d8d780's bugs stand?](where-the-fixes-stand.md)
- [What did three more outside tests find in d5d8d780?](outside-tests-of-d5d8d780.md)
- [Suspected bugs in identifiers and loads](suspects-identifiers.md): three were real.
- [An attack on ancestry and on the times of records](attack-on-stored-records.md)
- [An attack on the fixes to links, lists and their order](attack-on-order.md)
- [Suspects about order and cause](suspects-order.md)
- [Suspects: a site's disks](suspects-disks.md)
- [Suspects among risks, scores and proofs](suspects-risks.md)
- [An attack on the fixes for risks, audits and the bounds on one request](attack-on-risks-and-bounds.md)
- [Suspects: hubs in doubt, consent and joining](suspects-hubs-in-doubt.md)
- [Suspects about the copies that sites keep](suspects-copies.md)
- [An attack on the fixes for ids, FHIR and workers](attack-on-ids-and-workers.md)
- [What was suspected of the hubs](suspects-hubs.md): two faults in a row, slow members, and members' messages.
- [A second attack on the fixes for ids, FHIR and workers](second-attack-on-ids-and-workers.md)
- [An attack on the fixes of the hubs](attack-on-hubs.md)
- [An attack on the fixes of a site's disks](attack-on-disks.md)
- [A second attack on the fixes of a site's disks](second-attack-on-disks.md)
- [An attack on the fixes for hubs in doubt](attack-on-hubs-in-doubt.md)
- [A second attack on the fixes for hubs in doubt](second-attack-on-hubs-in-doubt.md)
- [An attack on the sealed copies, and on upgrading](attack-on-copies-and-upgrades.md)
- [An attack on the last small fixes](attack-on-the-last-fixes.md)
- [An attack on six late fixes, and a second reading of the audit tests](attack-on-six-late-fixes.md)
- [A third attack, on the late fixes](third-attack-on-the-late-fixes.md)
- [A third attack on a site's disks: its confirmations and its witness](third-attack-on-disks.md)
- [A third attack, on audits that erasures wait for, and on memory](third-attack-on-custody.md)
- [A third attack on links, and a second reading of the model's new allowances](third-attack-on-links.md)
- [A third attack, on leases that overtake](third-attack-on-leases.md)
- [An attack on leases, stops, the gate and the standby](attack-on-leases-and-standbys.md)
- [An attack on serving while retraining, and on what a recovery assumes](attack-on-retraining-and-lost-leases.md)
- [An attack on the keepers](attack-on-the-keepers.md)
- [An attack on who is one person](attack-on-who-is-one-person.md)
- [An attack on contested numbers, rival copies and eras](attack-on-contested-numbers.md)
- [An attack on single stays, old records, registries, digests and the hub's database](attack-on-stays-and-registries.md)
- [Are the fault tests as strict as their promises?](second-reading-of-the-fault-tests.md)
- [Do the judges still excuse too much?](third-reading-of-the-fault-tests.md)
- [What caused the checks' unexplained failures?](verdicts-on-the-checks.md)
- [Verdicts on the known faults of the model and its workers](verdicts-on-model.md)
- [What became of the admitted faults and leads about reports?](verdicts-on-reports.md)
- [What did independent tests make of the first fixes?](outside-tests-of-the-first-fixes.md)
- [What did independent tests make of the later fixes?](outside-tests-of-the-later-fixes.md)
- [What did independent tests make of 84abcf5a, and of the fixes after it?](outside-tests-of-84abcf5a.md) Each found more bugs, and many came of fixes.
- [What did independent tests make of 50c21acd, and of the fixes after it?](outside-tests-of-50c21acd.md) They found 74 bugs, and four fixes were undone.
- [What did independent tests make of 06b20d1d, and of the fixes after it?](outside-tests-of-06b20d1d.md)
- [Which of the known limits on work, memory and disk are bugs?](verdicts-on-bounds.md)
- [What became of the admitted and suspected faults of files and calls?](verdicts-on-inputs.md)
- [What became of the admitted and suspected faults of stays and stored records?](verdicts-on-stays.md)
- [What became of each known bug and lead about drafts?](verdicts-on-drafts.md)
- [What became of the known faults of hubs and keepers?](verdicts-on-the-ledger.md)
- [A second attack on links and recoveries](second-attack-on-links.md)
- [Are the link model's allowances honest?](the-link-models-allowances.md)
- [A third attack on the hubs' witnesses](third-attack-on-witnesses.md)
- [Which suspicions about the clients and connectors were right?](suspects-clients.md)
- [Are the fault tests that changed in and after 84abcf5a as strict as before?](fourth-reading-of-the-fault-tests.md)
- [Are the fault tests and the promises as strict after 50c21acd as before?](fifth-reading-of-the-fault-tests.md)
- [Are the tests that changed after 06b20d1d as strict as before?](sixth-reading-of-the-fault-tests.md)
