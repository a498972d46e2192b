# A table stored an id with a spreadsheet's apostrophe

**Found by** an outside test of clients.

**How it showed.** A table with `'0070012` loaded without a remark. The erasure of 0070012 then completed as `not_found`, and her records stayed in the model. Full-width digits and literal quotation marks did the same, and a second outside test added `b'0070012'`, which pandas writes for a column of bytes.

**The cause.** Lists had rules of their own on top of the check that all doors share.

**The fix.** Every spelling that disguises another id is now in the shared check, `NotAnId`: a leading apostrophe or equals sign, quotation marks around it, full-width digits, and a character that is invisible or was not decoded. Lists have lost their copies of those rules.

A list still doubts a cell that has a separator or begins with `#`. That is a doubt about how the file was read, and not about the id: `A,B` and `#4711` are honest ids in a quoted table, they stand for no other id, and the list's refusal says to give them on the command line.
We first refused any id that begins with a quotation mark. The property test of formats showed that such ids have always been taken, so only those with a mark at both ends are refused.

**The test** is `no_door_takes_an_id_in_disguise` in `tests/test_placeholder_ids.py`.

**What it costs.** A feed that sends such ids is now refused. Records that are already stored under one stay until it is erased as it was written, which the command line and the API allow.

**The fix bred a bug.** At first it refused such ids of encounters too. An outside test of the fix showed that a hospital which then mends its export brings an erased stay back, and stores the others twice. That part is undone.
