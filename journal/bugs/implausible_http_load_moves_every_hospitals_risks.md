# An implausible load by HTTP moved every hospital's risks

**Found by.** An independent test of the journal's and the documents' own admissions.

**How it showed.** Inverted labels got 200, and another hospital's mean risk went from 2% to 23%.

**Cause.** Only `tamsin load` judged a load.

**Fix.** Both routes judge each request, unless it has `accept_implausible`. `tamsin load` judges the whole, and vouches for its pieces.

**What else was weighed.** Using every finding would refuse honest pieces of a table that is sorted by its labels. So a piece may have no septic stay, or only septic stays of which most have an onset.

**Cost.** An odd but true load needs the parameter. Requests of under 4,000 rows are not judged.

**Test.** `test_every_route_refuses_wrong_units_and_labels_but_no_honest_piece`.
