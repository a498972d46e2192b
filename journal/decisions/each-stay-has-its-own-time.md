# Which time does a series of exports have?

**Problem.** A load gave all its stays and charts one time. With that of the last export, a fresh export of Patients made old results the newest. We then took the last export of results, and an independent test found three bugs that this had caused,
and two that it had missed. No one time is right for a series whose exports ask for different things.

**The rule.** Exports that choose their Observations alike, by Group, patients and filters, form one strand, and holes are looked for in each strand. A stay has two times (`crates/fhir/src/past.rs`).
It is *whole* up to the earliest end of the strands that its results come from, and a strand ends where its continuations do. Its *newest* part is as of that time, or of a later export that has one of its results, or that withdraws or reinstates its Encounter.

An ordinary load sends the newest time. It removes only what it shows the past of. `--fhir-replace` removes whatever the stay lacks, so it is judged as of the time at which the stay was whole.
If that is accepted, the stay is sent once more under its newest time, so that an older export cannot undo the later change.

**A wrong guess.** We first dated a stay by any export that changed it, and thought a late time harmless in an ordinary load. But [it lets a load add what was retracted](../bugs/fresh_patients_let_an_old_export_undo_a_retraction.md). An independent test found that and seven more bugs in our first version.

**Other ways.** Refusing `--fhir-replace` for such a series would have stopped hospitals that export vital signs and laboratory results apart. A time for each cell would need a new format for the route and the store.

**What is left.** A selection that is new may continue any export, since some servers give a Group a new id each night. So [only its stays can show that it lacks a full export](../bugs/second_groups_increment_passes_without_its_full_export.md).
An age, sex or start that only an export without results has corrected has no time of its own, so `--fhir-replace` without that export undoes it.
A stay whose every result is in a narrow, later export counts as whole up to that export under `--fhir-replace`, by which the operator vouches for just that.
