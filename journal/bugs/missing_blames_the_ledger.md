# `tamsin missing` blamed a ledger that was never lost

**How it showed.** A site had lost only its disk. Given one id twice, `tamsin missing` said that the ledger was lost too, and advised `--write-off-all`, which gives up every missing record.
A site that had really lost both answered `patients_missing: 0` over HTTP.

**The cause.** The reply did not say that the loss is of unknown extent. The command guessed it from having listed more ids than the site had counted.

**The fix.** The reply has `may_lack_anyone`, and the command goes by that.

**The test.** `recovery::a_site_that_lost_only_its_disk_is_not_said_to_have_lost_the_ledger`, which fails without the fix.

**The cost.** One more field in the reply of `POST /v1/records/missing`.
