# Which suspicions about the clients and connectors were right?

A tester of the clients and connectors left these leads. All were right. Each test named here failed without its fix.

## A value that is not the patient's own

**How it showed.** An Observation with a `focus`, such as a foetus's heart rate, or with a `modifierExtension` changed the risk on a CDS Hooks card, with no warning. A load stored it too.

**Cause and fix.** Neither field was read. Such a value is now left out, also if only its component has the extension. A card warns of `unreadable_value`, and a load counts it among what it skips.
The test is `test_a_reading_with_a_focus_or_a_modifier_is_not_taken_for_the_patients_own` in `tests/test_fhir.py`.

**Cost.** A hospital that puts a harmless `modifierExtension` on its Observations must take it off. If an earlier release stored such a value, the next load of that stay is refused until it is run once with `--fhir-replace`, which removes the value.

A `modifierExtension` on [the newest version](../bugs/superseded_modifier_refuses_series.md) of a Patient or a labelled Encounter refuses the export, and a card then gives no risk. It may say that the whole chart is a test, so no part can be kept. A harmless one must be taken off there too.
The test is `a_patient_or_an_encounter_with_a_modifier_is_refused` in `crates/fhir`.

## A subject that is another patient's identifier

This had the same cause as [a stay that was filed under a stranger](../bugs/fhir_stay_filed_under_stranger.md), and was fixed with it. A card gives no risk if the Patient has another number in the subject's system.

## A case reference with a five-digit id

**How it showed.** The site accepted `about 48213` as the reference for erasing `48213`, and kept it for good, though the guide said that it refuses one that quotes an id of the list.

**Cause and fix.** Only ids of six bytes or more were looked for within a reference. One of five is now refused too, unless it is only a part of a longer number.
The test is `test_a_reference_may_not_quote_a_short_id` in `tests/test_office.py`.

**Cost.** A case's number that happens to equal a five-digit id of its list gets 422, and must be written otherwise.

**What cannot be fixed.** An id of up to four characters is refused only as the whole reference. Nothing tells it from the year or the number in `DSR-2027-42`, and a list of many such ids would be refused under almost any reference. The guide now says so.

## Held-out patients in a federation of one site

**How it showed.** `tamsin synth records --sites 1 --records 500 --held-out 300` and `tamsin load net records` stored 11,308 records. A score on the held-out file would then have been a score on training data.

**Cause and fix.** A federation's only site was given every file that was not named after another site. The `held-out` file and `links.csv` are now left out, as they are with several sites. A site that is named itself still gets every file.
The test is `command_line::a_federation_of_one_site_is_not_loaded_with_the_held_out_patients`. The fix costs nothing.

## An older file of labels

It does put the older labels back, and counts those rows as stored. We left that as it is. The site can check an export because the series shows each value's versions. A file of labels has none,
so an older file and a corrected one are the same request, as they are for any CSV load. To refuse every changed label would refuse the daily case, in which a patient has become septic since the last load.
The guide now says that each load sets the labels from the file that it is given.
