# A lapsed invitation was called good, and later worked again

**How it showed.** An independent test of the operator's tools found it. After a removal, `tamsin invite --new` with the same file made nothing and called the lapsed file good. Once the removed hospital had a successor, that file admitted whoever held it.

**Cause.** The lapse was worked out from whether every removed hospital had a successor at that moment. The command took an approved invitation for a usable one, and did not compare `--new`.

**Fix.** An invitation that states no succession is dead if anybody has been removed who was not yet removed when it was proposed (`Governance::has_lapsed`). The proposal's signed electorate shows that. A proposal has the fields `lapsed` and `lapses_at_removal`, by which the command refuses the earlier file.

**What else was weighed.** Changing the rule for open proposals too would have changed the result of old ledger entries. The leader judges an applicant outside the ledger's rules, so this needs no new vocabulary.

**Cost.** A leader of the last release still admits such an invitation during a rolling upgrade.

**Tests.** `test_an_invitation_that_has_lapsed_is_called_so_and_stays_so` in `tests/test_command_guards.py`.
