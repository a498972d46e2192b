# A version that only lost entries named could not be traced

**How it showed.** After a recovery, `GET /v1/versions/{model_version}` was 404 for a version that was published only in the lost entries, though predictions had carried its name.

**Cause.** Only the ledger said which contributions made up a version, and which checkpoints made up a contribution.

**Fix.** Each site appends to `data/served-versions` every version that it installs: the contributions' names, and the checkpoints of its own, as changes to the version before (`site/src/served_log.rs`).
If the hubs do not know a name and the ledger has ever been recovered, the site looks there. So the hospital that gave a prediction can trace its version, and each hospital its own contribution.
We did not have the sites give their versions back to the ledger, since a recovery would then take longer with every load.

**Tests.** `recovery::a_version_that_only_lost_entries_named_can_be_traced`, with real processes, replaces an expected failure of the same name that looked for the version at the hub.
`damage_or_a_torn_end_hides_some_versions_and_falsifies_none` tests the file.

**Cost.** The file grows for good, by about 50 bytes for each version and 40 for each contribution or own checkpoint that changes: some 150 MB a day if 40 hospitals each load once a second.
It may be deleted while the site is stopped, as long as the ledger has its versions. After a recovery, a name that the hubs do not know makes the site read the whole file, one search at a time; others get 503 after two seconds.

The file is a second copy, and serving never waits for it. A version is gone if the ledger is lost and the site's copy is too: with its disk, on a full disk, or in the last second before a power cut.
Versions that were served before this release have no such copy.

## A contribution that its maker never served

**How it showed.** By reading: other sites may serve a version that never reaches the maker of one of its contributions. After a lost ledger, nobody had that contribution's checkpoints.

**Fix.** A site also appends each contribution that it offers to `data/offered-contributions`, in the same format, and looks there first.

**Test.** `recovery::so_can_a_contribution_that_its_maker_never_served`. It deletes the maker's `served-versions`, in place of keeping versions from it.

**Cost.** One more file that grows for good, by about 90 bytes for each offer and 40 for each checkpoint that changes. It may be deleted like the other. The audit of an earlier release does not know it.
