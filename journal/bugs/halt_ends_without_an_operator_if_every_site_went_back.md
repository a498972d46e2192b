# A halt ended without an operator if every site had gone back

**Found by.** [A second reading](../reviews/fourth-reading-of-the-fault-tests.md) of the test of a restored mirror.

**How it showed.** The hub and the only site were restored from one backup. The site's witness showed the loss, and the ledger halted. A lease later the site served the old model, although nobody had run `tamsin recover`. That breaks promise 175.

**The cause.** Only a site whose disk had a lost head waited for its operator. Nothing else in a recovery needed one.

**The fix.** In a halt, the leader welcomes no member until the operator of some member has consented (`protocol/src/hub/recovery/consent.rs`). Each site's status asks for that. A later leader knows of the consent once any member has vouched or been left out, or shows a head of the new epoch.

| what else was weighed | why not |
|---|---|
| Turn away each site whose witness has a lost head. | The halt would still end by itself if that machine reboots, or if only a removed hospital shows the loss. A site that is started empty in mid-recovery would need a consent of its own. |
| Note the consent in the ledger. | Sites of d5d8d780 cannot report one within a session, and a recovered ledger may be unable to hold a new event. |

**The cost.** There is one new message, in wire format 9. Restored sites give back what they have only after the first consent. A site of d5d8d780 is told that the ledger has lost entries which it saw, since that makes it ask for the same command.

**The tests.** `consent` in `crates/protocol`, `test_a_loss_that_only_a_removed_hospital_shows_waits_for_an_operator_too`, and [its script](../../tests/known_bugs/fixed/halt_ends_without_an_operator_if_every_site_went_back.py). All were seen to fail without the fix.
`recover_from` in `tests/test_restored_copies.py` again demands the halt in the site's status. The simulator's operator answers the new request for consent as it does the others.
Four tests of `recovery` and two of `succession` had relied on such a halt ending by itself. Each now demands that the status asks for consent, and gives it. Their faults and other assertions are unchanged.

**A seed that then failed.** The wait gave seed 900000067 another path, which showed an error of the oracle. A backup brought back a patient whom its site had purged and attested, at a moment when the recovery had yet to take the request back.
So the oracle did not count her as restored, and called it a breach when the site listed her again, just before purging her. It now counts such a patient as restored from that listing on, if her erasure is complete. The site must still purge her before it takes part.
