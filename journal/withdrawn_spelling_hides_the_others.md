# One withdrawn spelling hides the others

**This is open.** No fix has been tried.

**How it shows.** In an upgraded federation, records are stored under two spellings of an id with outer spaces. The link to one of them is withdrawn before anybody has previewed, linked or erased the id.
Erasing the id then completes, and the records under the other spelling stay.

**Cause.** `other_spellings` puts all the spellings of an id in one row, and the hub skips a whole row if any pair in it is withdrawn. Nobody looks at the rows that its reply names as skipped.

**What a fix needs.** A row that was skipped must be sent again as one pair for each spelling.

**Test.** `identifiers::parting_an_id_from_one_spelling_*`, in the federation tests, is expected to fail.
