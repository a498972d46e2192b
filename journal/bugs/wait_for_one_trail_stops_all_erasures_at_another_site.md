# The wait for one trail stopped all erasures at another site

**Found by.** A test of restores and the runbooks, on 50c21acd.

**How it showed.** Every node was restored, and one site went down before it had shown its trail. Another site then restored none of its lost erasures and took no request, because one of its erased patients had a link.

**The cause.** The hubs [refuse a call with a linked patient](erasure_elsewhere_overtakes_a_trails_withdrawal.md) meanwhile, so that site's comparison never ended.

**The fix.** Lost erasures do not wait for other trails. They follow links only to identifiers that the lost ledger had erased, so no withdrawal can matter to them. If anything else holds the comparison up, new requests [go ahead once the site has shown its links](restored_site_without_keepers_acts_on_no_request.md).

**The test.** `test_a_trail_that_is_awaited_holds_up_no_other_sites_lost_erasures` in `tests/test_restored_trails.py`. It failed before the fix.
