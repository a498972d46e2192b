# A load with a standby's id was applied in part

**Found by** an independent test of loads.

**How it showed.** A table in several requests had one of the standby's patients, or an id with over 250,000 records. It was refused only after its first pieces were stored.

**The cause.** The check of a load made neither refusal.

**The fix.** The site's check makes both. The Python client shows it all of a patient's rows together. The command at first showed it only each patient's first record, which missed a standby's stay under another id, and a patient who passed the limit only with what was stored.
It now also shows every record to a site that may have a standby. It then shows together, without values, all hours of each patient who could pass the limit (`load/rehearsal.rs`).

**The cost.** A site with a standby or in trouble is sent each record twice. A site with about 250,000 records or more is also sent each record's key. The command keeps each stay's id and hours in memory. We have not measured these costs.

**What is left.** A site of d5d8d780 has no check. Another load or a new standby can still come between the check and the load, and a patient whose keys alone pass 64 MiB is shown in parts.

**The tests.** `tests/test_placeholder_ids.py`, and the last two tests of `tests/test_standby.py`. They were seen to fail for the command.
