# A draft of three identifiers had one line

**Found by.** An outside test of the console.

**How it showed.** The officer pressed "Approve and erase 3 identifiers". The receipts, the case's search and the month's file each had one.

**Cause.** The approval asks for the identifier that waits, and takes the others along. Those three places list only what was asked for, which suits a request, whose sender has named it. Nobody has named any identifier of a link's draft.

**Fix.** All the identifiers of such an approval count as named. What goes to the ledger is unchanged, so the file has the further ones as lines of the kind `repeat`. Earlier approvals gain their lines too, since all this follows from the trail.

**Cost.** An approval can return more receipts than before. The first is the same.

**Test.** `test_each_identifier_of_an_approved_draft_has_a_line` in `tests/test_console_accounts.py`.
