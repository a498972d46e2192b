# One damaged deposit keeps an emptied site from taking requests

**Who found it.** A tester who attacked [the fix of the forgotten limit](limit_forgotten_after_restore.md), which brought it about. It is open.

**How it shows.** A ledger entry with one of a site's deposits is damaged at every hub, as at a lone one, and that site then loses `data/`. It answers 503 about erasures and to every request under a limit,
and sends no webhook. The 503 names the damage. Predictions go on, and other hospitals take requests.

**Cause.** The site uses its trail only once it has taken it back, and each deposit names the one before it, so it cannot get past the damaged one.

**Why it is not fixed.** The site could go on with what it has read, and mark a gap. But it cannot tell lasting damage from a hub that is about to be repaired, and would then forget for good the limits and references
that the ledger still has. Refusing loses nothing, so we kept the earlier fix. No other fix has been tried.

**What to do.** [Mend or recover the ledger](../docs/guides/runbooks.md#a-hubs-ledger-is-damaged).

**Test.** `test_a_damaged_deposit_keeps_no_emptied_site_from_taking_requests` in `tests/test_disks.py` is expected to fail.
