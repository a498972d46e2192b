# A search for a case that was sent many times killed a site

**Who found it.** An independent test of the fixes of bounds. Release d5d8d780 has the bug too.

**How it showed.** A job sent the same 50,000 erasures 20 times under one reference. An auditor's search for that reference aborted a site with 768 MiB.

**The cause.** Each repeat added its patients to the case again. The search looked up all of them at once, and asked for no memory first.

**The fix.** A case is a set. The search requires the memory for its erasures, and otherwise gets 503. The export had the same mistake, since it copied every request of its period before it began, and now goes through them one by one.

**What it costs.** A site without the memory for a case of millions refuses the search for it.

**The test.** `a_case_has_each_patient_once_however_often_its_list_is_sent` in `crates/office`.
