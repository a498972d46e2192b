# The console's own CSV files kept formulas

The receipts and `not-found.csv` had a case reference or a registry's cell as it was typed, so a spreadsheet ran one that began with `=`, `+`, `-` or `@`.

**Cause.** The site's exports put an apostrophe before such a cell, and the files that the browser writes did not.

**Fix.** `downloadCsv` follows the same rule. The reader of lists refuses an id that begins with an apostrophe, so a file that is sent back cannot name somebody else.

**Test.** `test_no_cell_of_the_consoles_own_files_is_a_formula` in `tests/test_console.py`.

**Cost.** An id that begins with such a sign has an apostrophe in these files.
