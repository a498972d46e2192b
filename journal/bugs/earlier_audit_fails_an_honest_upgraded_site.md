# An earlier release's audit accused an honest upgraded site

**Who found it.** An independent test of the operator's tools, on 50c21acd.

**How it showed.** An auditor ran her own copy of d5d8d780 against an upgraded site. It signed a failed report, because it could not account for the file `office/written-by-KEY`. That breaks promises 27 and 180.

**The cause.** An earlier node refuses a folder of this release, but its audit reads the folder without that check. A new file, or records in the new format, look to it like something that the site hides.

**The fix.** The site's statement has one field under a new name. An earlier program cannot parse it, and so stops before it reads the folder. This release reads both names, and still audits an earlier site.

**What else was weighed.** Renaming the mark would have left the new records misread. Refusing a challenge that names no release would give a clearer message, but would refuse every other caller of the route too.

**What it costs.** Auditors must upgrade, and the earlier program's message does not say so. The changelog and the runbook do.

**The test.** `test_earlier_releases_would_not_begin_an_audit_of_this_one`, which fails with 50c21acd. The finder's script needs the earlier program, and was run again by hand.
