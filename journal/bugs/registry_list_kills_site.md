# A registry's list within the limits killed a site

**Who found it.** An independent test of access and stress.

**How it showed.** A site with 1.2 GiB admitted a dry run of 7.9 million lines, and ran out of memory.

**The cause.** A lane never asks for more memory than its largest ordinary body needs, which is 768 MiB. A registry's list may be four times as large, and was measured at 1.07 to 1.9 GB.

**The fix.** Once the list has arrived, the site counts its lines and requires 170 bytes for each and twice the list's size. If it lacks that, it answers 503 and says how much is needed. The usual refusal for want of memory advises smaller parts, which would make a registry's other patients look as if they had left, so this one does not.

**What else was weighed.** Sorting the list on disk would need less memory, but would write patients' ids to the disk.

**What it costs.** The estimate is for a list of new, padded ids, so a site can refuse a list that would just have fitted.

**The test.** `test_a_registrys_list_for_which_memory_lacks_is_refused_and_a_shorter_one_is_read` in `tests/test_bounds.py`.
