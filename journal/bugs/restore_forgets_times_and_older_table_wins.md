# A restored site forgot a time, and took an older table

**Found by** an independent test of the journal's and the documents' own admissions.

**How it showed.** A pulse was 80 as of Monday, 180 as of Tuesday and 80 as of Wednesday. The site took Monday's and Wednesday's tables, and was restored from a backup made in between. It lacked no row, and Tuesday's late table replaced Wednesday's value.

**The cause.** Only the frame had the times. The ledger's note of a patient did not even change if a load brought nothing but a later time.

**The fix.** Such a load makes a new holding, whose revision is raised to the stated time (`protocol/src/holding/ancestry.rs`). A revision need only grow, so it can carry a time as a hybrid logical clock does. A site that finds a later holding in the ledger than on its disk counts all that patient's hours as of that time, once no row is missing.

**What else was weighed.** With the times in the checksum, a resend with any other time would never end the alarm. A new field in the seal would change the ledger's entries. To take the restart for the lost time would leave out the honest table of that very night. None was built.

**The cost, and what is left.** A table with a later time writes each of its patients' seals to the ledger. The time is rounded down to 64 seconds, so loads that are closer than that are not told apart after a restore. A late correction that is dated before the patient's newest load is then left out, and reported.

**The test.** `test_a_disk_that_has_lost_only_a_later_time_takes_no_older_table`.
