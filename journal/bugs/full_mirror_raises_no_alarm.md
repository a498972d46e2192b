# A full mirror raised no alarm

**How it showed.** With the mirror's disk full, every load got 503, while the metrics and the status showed nothing.

**Cause.** The metrics measured only the disk of `data/`, and a refusal of loads was no trouble.

**Fix.** The metrics give the fuller of the two disks. The status names a disk that has too little room for loads, which also sets `tamsin_trouble`.

**Test.** `test_a_full_mirror_shows_in_the_metrics_and_the_status` in `tests/test_disks.py`.

**Cost.** Each request for the status measures both disks.
