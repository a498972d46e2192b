# One site took the files of all

**Found by** an outside test of clients.

**How it showed.** `tamsin load net/site-1 records/` stored `site-2.csv` at site-1, under its own numbers. Erasing such a patient at site-2 then left her records at site-1.

**The cause.** Files' names were read only if a federation's folder was named.

**The fix.** A load into one site is refused if its files are named after two hospitals, or after one and `held-out`. Files that all have one other name still load, since they may be a predecessor's.

**The test** is `a_federations_only_site_is_not_sent_the_files_of_another` in `crates/tamsin/src/commands/load/mod.rs`.

**What it costs.** Nothing.
