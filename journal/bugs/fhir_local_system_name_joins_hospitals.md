# The system `MRN` joined two hospitals' patients

**How it showed.** Two hospitals' exports both called their record numbers `MRN`. Strangers with the same number became one person.

**Cause.** The first import declared the name for the whole federation, and the second found it known.

**Fix.** A system that is no URI refuses the export, even if it is declared, until `--system` maps it or `--ignore-system` leaves it out. So do URIs on `localhost`, and HL7's table of identifier types. The hospital's own code is accepted.

**Test.** `fhir::a_system_that_is_no_uri_must_be_mapped_even_if_it_is_declared` in the federation tests.

**Cost.** Such exports need a flag.

**Links that an earlier release made.** An import works out what that release would have linked through each name that it now maps or ignores, and through each merge from another server, and previews those ids.
If the ledger still has one as the Patient's, the export is refused until `--fhir-dropped-ids` withdraws or keeps the link. That costs a preview, and its entry in the audit trail, with each such import.
`fhir::an_import_finds_the_wrong_links_that_an_earlier_release_made_of_it` and the four tests after it show this; three came from [an attack](../reviews/second-attack-on-ids-and-workers.md).

**Until that import,** a wrong link [now leads to a draft](old_link_erases_stranger.md). We had first argued that
[no fix exists](../reviews/limits-without-a-fix.md#an-earlier-release-linked-two-hospitals-numbers). The ledger does not say that a link came from an export, and two hospitals that join strangers through `MRN` leave the same entries as two that rightly join
one person through `national`, but for the name. To stop following all old links would leave those people half erased. Only the export and its operator know which are wrong.
The import does not look for old links through a number that it now leaves out as shared, since the guide tells operators to send the right ones of those by hand.
