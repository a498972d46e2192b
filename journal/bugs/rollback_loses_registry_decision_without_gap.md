# A rollback lost a registry's decision without a gap

**Found by.** A follow-up of leads from independent tests and a review of the design.

**How it showed.** Both disks went back just after a 200, and the trail looked whole.

**Cause.** The answer came before the ledger knew the trail's length.

**Fix.** A decision, and a list that is taken, wait for that.

**Cost.** One more write to the ledger.

**Test.** The finder's script passes. This change added no test of its own.
