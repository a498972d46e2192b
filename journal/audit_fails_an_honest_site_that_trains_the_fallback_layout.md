# An audit failed an honest site that trained the fallback layout

**Found by.** An independent test of 7fe9c512.

**How it showed.** Erasures left a hospital too few septic hours for any member, so it trained the federation's layout beside its own. Each audit then failed it for checkpoints that its records do not give.

**Cause.** The site told an audit of a waiting layout only if that was the one in its settings.

**Fix.** The fallback counts too. Such a site's audits pass only in part, until it gives up its own layout.

**Test.** `test_an_audit_does_not_blame_a_site_for_the_checkpoints_of_a_fallback_that_does_not_help` was seen to fail first.
