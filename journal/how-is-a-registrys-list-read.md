# How is a registry's list read without erasing a stranger?

**The problem.** A list with the columns `Facility,patient_id,Surname` erased three strangers. The console took `patient_id` and ignored
`Facility`, so another hospital's numbers were read as this one's, and the review said "1 hospital" without naming it. `tamsin erase --file`
had a reader of its own, which took each whole line for an id, erased nobody and exited with 0.

## One reader, at the site

Only the site knows the hospitals' names, the systems and their forms, and both clients can reach it. So both send the file's bytes to
`POST /v1/lists/read`, and their own readers are gone. The price is that a registry's surnames now reach the site's memory. They are never
stored or logged.

## Which columns may be passed over?

| rule | what goes wrong |
|---|---|
| Use the headings that we know, and ignore the rest | The same accident with `Trust`, `Org` or `Standort`. |
| Also look for hospitals' names in the cells | A registry has its own codes for hospitals, such as `RX1`. |
| Refuse every other column | The officer edits the file in a spreadsheet, which drops leading zeros. |
| **Pass over a short list of harmless headings, and refuse any other until the officer says to ignore it** | One more click for a column such as `Ward`. |

The headings for ids and systems are those of `tamsin link` (`records/src/headings.rs`), with a few more. The rest of that reader did not
fit: it groups lines into people and skips placeholders, where an erasure must not skip anyone.

We meant to use the `csv` crate, as `tamsin link` does. It accepts a quotation mark that is never closed, so one `"Bob` among the surnames
would swallow the rows below it and leave those patients in place. The reader takes one line at a time instead, which also lets it report
every bad row. It therefore refuses a cell with a line break in it.

## Where ids are shared

Our first idea was that `Facility` always gives the system. In a federation with one numbering, `site-2,101200` would then be
`site-2|101200`, which nobody holds, and the patient would stay. There the column only says where the patient was treated, unless that
hospital also uses numbers of its own. Then the row is refused.

## A first line

A lone first cell that is no known heading may be `Patientennummer` or an id. It is refused if it reads like a title while the others read
like numbers. A list whose ids have no digits at all gives no such sign, and its unknown heading shows in the review as not found.
