# One withdrawn spelling hid the others

**How it showed.** In an upgraded federation, records are stored under two spellings of an id with outer spaces. The link to one of them is withdrawn before anybody has previewed, linked or erased the id.
Erasing the id then completes, and the records under the other spelling stay.

**Cause.** `other_spellings` put all the spellings of an id in one row, and the hub skips a whole row if any pair in it is withdrawn. Nobody looks at the rows that its reply names as skipped.

**Fix.** Each spelling is a row of its own, with the id. That costs nothing but a few bytes.

**Test.** `identifiers::parting_an_id_from_one_spelling_*`, in the federation tests, was an expected failure.
