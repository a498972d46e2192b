# A site of d5d8d780 took `--nothing-restored` for consent

**Found by.** An independent test of upgrades.

**How it showed.** The new command ended a halt at such a site, and an erased patient was served again.

**The cause.** That release ignores fields that it does not know, so the request was a plain consent.

**The fix.** The command first reads the site's status, and sends that word only if the status has a field of this release. A program that calls the route itself must still know the site's release.

**The test.** `test_an_earlier_site_is_not_told_that_nothing_was_restored` runs the command against a stand-in for such a site, and was seen to fail without the fix. The script that found the bug needs the program of d5d8d780, and now passes.
