# Withdrawing dropped identifiers left two strangers joined

**How it showed.** A tester of the latest fixes found it. Two strangers' numbers were on one chart, were moved to another, and were then dropped there too. Each load had `--fhir-dropped-ids withdraw` and succeeded,
but erasing one stranger erased the other. So it went in an earlier release's ledger, if a chart had had each number alone before it had both.

**Cause.** [The hub found a Patient's lists](dropped_ids_withdraws_right_link.md) only by the words on that Patient's own links. Those had been withdrawn at the move, or had never been kept.

**Fix.** A word has a hash of its list's members. The hub now also puts the list together from the words between the call's other identifiers, adds the Patient, and compares the hash. The command sends all of a Patient's rows in one call.

**Tests.** `fhir_increments::two_numbers_that_moved_to_another_chart_are_parted_when_it_drops_them` in the federation tests. The earlier release's ledger was tried only with the tester's script.

**Cost.** The hub reads up to 64 more pairs for a row that another list has joined.

This needs the first chart's old version among the exports. [Without it](moved_numbers_stay_joined_after_fresh_export.md), the command exits with 4.

**What cannot be fixed.** An earlier release [did not keep enough](../reviews/limits-without-a-fix.md#an-earlier-release-kept-one-list-for-each-pair) to tell every such list from an index's.
