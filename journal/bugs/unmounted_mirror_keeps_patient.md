# A mirror that was not mounted kept an erased patient

**How it showed.** A site that had lost `data/` started without its mirror's disk. An erasure completed while that disk had the patient, and new records were written beneath the mount point.

**Cause.** The note of the mirror's mount point lay in `data/`, and was lost with it.

**Fix.** The note is now [`mounts.json`](unmounted_data_passes_for_empty.md), outside `data/`. An older note in `data/` is still heeded, and then replaced.

**Test.** The case `mirror` of `test_a_site_does_not_start_without_a_disk_that_it_had` in `tests/test_disks.py`.

**Cost.** None beyond that of the note.
