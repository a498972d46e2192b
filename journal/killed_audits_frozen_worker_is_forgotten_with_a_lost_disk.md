# A lost disk made a site forget an audit

**Found by.** Our own reading of how erasures wait for audits.

**How it showed.** An audit was frozen, and the site lost `data/`. An erasure completed while the audit had the patient in memory.

**Cause.** The site knew of an audit only by a locked folder in `data/`.

**Fix.** An audit also holds a shared lock on the site's `trust.json`. A site that starts and finds that lock, but no locked folder, completes no erasure until it is free, and its status says so.

**What is left.** The notes of the audit's workers go with the disk. If the audit is killed too, nobody knows of a worker that is frozen on another machine. An audit cannot list them in the ledger, and the site's folder may be read-only. A second audit that begins before the site starts also hides the first.

**Tests.** `everyone_waits_for_a_reading_whose_folder_was_lost_before_the_site_started` was run only with the fix. A script with a frozen audit failed before it and passes with it. `killed_audits_frozen_worker_is_forgotten_with_a_lost_disk.py` is an expected failure.
