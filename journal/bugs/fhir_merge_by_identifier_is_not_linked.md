# A merge by identifier was taken for a shared number

**How it showed.** A chart was `replaced-by` a Patient named by record number. The number was left out of both charts, so erasing it found nobody.

**Cause.** The link's identifier counted as the retired chart's own, and so as one that two Patients shared.

**Fix.** It is the link's target. The retired chart is linked to that number, and counts as merged with whoever carries it. If strangers carry it, or a chart has it as a temporary number, the export is refused.
The link goes to the number and not to the survivor's id, so that withdrawing a mistyped number parts the two again.

**Test.** `fhir::a_merge_by_identifier_is_linked_unless_strangers_carry_it` in the federation tests, and `crates/fhir/tests/identities.rs`.

**Cost.** None.
