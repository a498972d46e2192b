# A lost disk made a site forget an audit

**Found by.** Our own reading of how erasures wait for audits.

**How it showed.** An audit was frozen, and the site lost `data/`. An erasure completed while the audit had the patient in memory.

**Cause.** The site knew of an audit only by a locked folder in `data/`.

**Fix.** An audit also holds a shared lock on the site's `trust.json`. A site that starts and finds that lock, but no locked folder, completes no erasure until it is free, and its status says so.

That left three cases. The notes of the audit's workers went with the disk, so nobody knew of a frozen worker once the audit was killed too. A restore of the site's whole folder replaced `trust.json`. And a second audit hid the first.

**The second fix.** The site lists each run of an audit in the ledger, as it does its own on other machines, and the audit sends that run no record until then. The two agree through files in the audit's folder (`worker/src/custody/run_marks.rs`). A run that ends while the site is down is marked as clean there, since the site may have no way to sweep the auditor's machine. Each reading also locks a file of its own in `/dev/shm`, which no restore replaces.

**What else was weighed.** Notes in `/dev/shm` would need no ledger, but a reboot loses them while the worker lives on elsewhere. A new route for the audit would lose the news of a clean run while the site is down.

**Cost.** Each shard of a Python learner's audit takes two ledger writes and about a tenth of a second more. It waits while the site or the hubs are down, and the audit ends with exit code 3 after ten minutes of that. If `data/` is lost during an audit whose worker the site cannot reach, erasures wait until an admin writes that machine off.

**A removed hospital** can add nothing to the ledger, and its site took that refusal for a listing. An audit that begins after the removal has no workers, but one that was under way went on with unlisted ones. Now the site marks no such run as listed, so the audit ends with exit code 3 after ten minutes, and can be begun again. We did not let the hubs take the runs, since promise 166 says that such a hospital can change nothing else. `test_an_audit_sends_no_further_worker_a_record_once_its_hospital_is_removed` was seen to fail first.

**What is left.** Nothing is listed at a site of d5d8d780, and only a site can write to the ledger. The audit could refuse such a site, but that would end its audits until it is upgraded. `a_run_waits_to_be_listed_at_a_site_of_the_previous_release` is an expected failure. An audit of that release stops at an upgraded site's first reply.

**Tests.** `test_an_audits_worker_is_in_the_ledger_before_it_has_a_record` and `test_an_erasure_waits_for_a_frozen_audit_after_the_sites_whole_folder_is_restored` were seen to fail first, as was [the script](../../tests/known_bugs/fixed/killed_audits_frozen_worker_is_forgotten_with_a_lost_disk.py). `test_an_audits_run_that_ends_while_the_site_is_down_holds_up_nobody` guards against the fix's excess. The unit tests in `readings.rs` were run only with the fixes.
