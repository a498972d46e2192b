# A repeated list kept a site from starting

**Who found it.** An independent test of access and stress.

**How it showed.** A job sent the same 50,000 erasures 70 times. Each repeat added 11 MB to the recovery log. With 768 MiB, the site could not start again.

**The cause.** The site saved a link's receipt only once, but a request's as often as it came. A start read the whole file into memory, and then decoded all of it beside that.

**The fix.** No receipt is saved twice, whatever its kind. The file is read in pieces, and a recovery is given each receipt once, so a site whose log is already too long starts and recovers.

**What else was weighed.** Rewriting the file without its repeats would give the disk's room back, but the heads point into it by offset, and a second way of writing the site's most important file is a risk that the room is not worth.

**What it costs.** The site keeps a tag of 12 bytes in memory for each distinct receipt. Each repeat is still an event of the audit trail, with 16 bytes on disk for each patient. In memory a list is kept once if it is the same, and again if it has changed at all.

**The test.** `test_a_repeated_list_adds_nothing_to_the_recovery_log` in `tests/test_bounds.py`, and `a_long_log_of_repeats_is_read_to_its_end_and_gives_each_request_once` in `crates/site`.
