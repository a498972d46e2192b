# An old machine's witness hid lost records

**Found by.** An independent test of the journal's and the documents' own admissions.

**How it showed.** A site's disk was moved to another machine and took a load there. It then went back to a snapshot and to the first machine, which had not been rebooted, and the ledger was rolled back too. The load was gone, and `records_missing` was false.

**The cause.** The first machine's witness rightly knew that disk, and nothing that survived knew of the run elsewhere. To the site, this was the same as having been down all that time.

**The fix.** Whenever a site's process joins the ledger, that site and the keepers get a receipt for its *start* (`protocol/src/start.rs`), and a recovery brings the latest back. A site that is shown a start of its own which is later than any that it has a receipt for, from before a loss of the ledger, has an unknown loss (`protocol/src/site/recovery/history.rs`).

**What else was weighed.** We first raised the alarm for any start that the site had no receipt for. An existing test showed that a restored ledger then alarms a site whose disk was replaced long before. Letting a witness lapse with time only narrows the hole. Doubting every site that was down while lost entries were written would raise a false alarm after most recoveries. A receipt for every load would also catch a site that is resumed with its memory, but would grow the keepers' files with each load.

**The cost.** There is a new kind of receipt, in wire format 9, and the event `Starts`, in vocabulary 2. Each start of a site adds 112 bytes at each keeper. A site that is killed in the moment between joining and saving its receipt raises a false alarm if the ledger is lost before it connects again. A run that loads and ends before it has ever asked for a lease is still not noticed, nor is any run while the ledger names vocabulary 1.

**The test.** `test_a_witness_does_not_vouch_for_a_disk_that_has_since_run_on_another_machine`.
