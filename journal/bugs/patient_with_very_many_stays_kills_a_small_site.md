# A patient with very many stays kills a small site

**Found by.** An outside test of large loads and floods.

**How it showed.** One patient id had 240,000 stays of one hour, which is within the limit of 250,000 records. A site with 640 MiB of memory aborted when one of those stays was erased, and again at each later start.

**The cause,** as read from the code. `Removal::carry_out` in `crates/unlearn/src/stays.rs` decodes the whole chart with its history, which takes about 3 kB for each stay. The limit counts records and not stays, and the removal that follows an erasure takes no room in any lane.

**It is open.** No fix has been tried. One patient's memory needs a far lower bound. A limit on a patient's stays would give one.

**The test.** [Its script](../../tests/known_bugs/overload/patient_with_very_many_stays_kills_a_small_site.py) is an expected failure, which runs only [on demand](../../tests/known_bugs/README.md).
