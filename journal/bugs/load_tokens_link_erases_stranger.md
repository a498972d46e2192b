# A feed's link erased another hospital's patient

**Who found it.** An independent test of the documents' own admissions.

**How it showed.** A token that may only load linked its patient to a stranger's national number. Both were erased.

**The cause.** Such a link was followed from the chart that was asked for, though nothing could be compared.

**The fix.** It leads to a draft wherever it alone would reach another hospital's patient.

**What else was weighed.** Refusing the link would tell the token who is held elsewhere.

**What it costs.** Hospitals that join their charts only by such links need an index, or charts with dates of birth, to erase without an officer.

**The test.** `limited::feeds_links_lead_from_a_number_to_every_chart_but_from_a_chart_only_to_a_draft` in `crates/protocol/tests/leader`.
