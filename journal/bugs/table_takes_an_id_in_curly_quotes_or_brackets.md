# A table took an id in curly quotation marks or brackets

**Found by** an outside test of the clients, as a lead.

**How it showed.** A load stored records under `“0070012”`, `['0070012']`, or the number with a soft hyphen in it. The erasure of `0070012` does not reach those.

**The cause.** The one check of ids knew only straight quotation marks, and only some invisible characters.

**The fix.** It refuses any id that begins with a quotation mark of any kind, or lies in square or round brackets, and what Python and R print around a value, such as `np.int64(123)`. It also refuses soft hyphens, joiners and selectors. A UUID in braces and a check digit in brackets, as in `A123456(7)`, still pass.
The new invisible characters are no padding, since stored stays are known by their ids without that.

**The fix bred a worse bug.** Its first version called itself for each pair of brackets. An outside test sent an id of 20 kB of braces, which overflowed the stack and aborted the site. The check now reads an id a few times over, and does not recurse.

**The tests** are `test_no_door_takes_an_id_in_disguise` and those in `crates/records/src/ids.rs`.

**The cost.** A feed that sends such ids is refused until it sends plain ones. Records that are stored under one can still be erased by that very spelling.
