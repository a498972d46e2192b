# A patient with very many stays kills a small site

**Found by.** An outside test of large loads and floods.

**How it showed.** One patient id had 240,000 stays of one hour, which is within the limit of 250,000 records. A site with 640 MiB of memory aborted when one of those stays was erased, and again at each later start.

**The cause.** A removal decodes the whole chart with its history, and the limit counts records and not stays. That took about 4 kB for each stay, most of it needlessly.

**The fix.** These are the site's highest resident sizes for a patient of 60,000 stays. With the same records in twelve stays it is 100 MiB.

| change | MiB |
|---|---|
| none | 326 |
| The last loads of a stay's hours are a list, and no map of 750 bytes at least. | 247 |
| A load compares digests of the history, and keeps no copy. A search for stays decodes no rows. | 219 |
| The notes are not decoded twice, long maps are packed, and the rows' hashes are dropped before the frame is made. | 215 |

The last step gained less than a heap profile had promised, since the allocator keeps what large buffers have freed.

The script then passed, but only just. At 240,000 stays the site took 569 MiB, and 746 MiB if the table had stated its time, because the base subtracted the patient while the load decoded them too.
Those two now take turns at frames of over 8 MiB, and a frame's notes are not copied once they are encoded. That left 461 and 544 MiB.

**What else was weighed.** A limit on a patient's stays would refuse tables that load today, and would not help a site that has such a patient already.

**The test.** [The script](../../tests/known_bugs/fixed/overload/patient_with_very_many_stays_kills_a_small_site.py), which runs [on demand](../../tests/known_bugs/README.md).

**The cost, and what is left.** Each load encodes a patient's history once more, in place of copying it. A subtraction of such a patient can wait for a load of one. A stay still takes up to 2 kB while its patient is changed.
