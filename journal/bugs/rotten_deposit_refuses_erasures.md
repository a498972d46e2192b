# One damaged deposit keeps an emptied site from taking requests

**Who found it.** A tester who attacked [the fix of the forgotten limit](limit_forgotten_after_restore.md), which brought it about. It [has since been fixed](../decisions/a-completion-never-changes.md#a-damaged-deposit), and the rest of this page is as it stood before.

**How it shows.** A ledger entry with one of a site's deposits is damaged at every hub, as at a lone one, and that site then loses `data/`. It answers 503 about erasures and to every request under a limit,
and sends no webhook. The 503 names the damage. Predictions go on, and other hospitals take requests.

**Cause.** The site uses its trail only once it has taken it back, and each deposit names the one before it, so it cannot get past the damaged one.

**What we tried.** We let the site stop at the damaged deposit, go on with what it had read, and mark a gap. The test below then passed, and the gap was marked. But a second trial showed two worse faults.
In it a person used up a limit of one patient under a reference, the site was emptied, and the hub's file was damaged and later put back.

| | As it is | With the attempt |
|---|---|---|
| That person asks for one more patient during the damage | 503 | 202, and the patient is erased with no second person |
| The reference, after the repair and a restart of the site | It is back | It is still missing |

The site's next deposit tells the ledger that the two agree, so the site never again reads the earlier ones. It cannot tell lasting damage from a hub that is about to be repaired, and one damaged deposit hides all before it.

**Why it is not fixed.** Refusing loses nothing and erases nobody without approval, so we dropped the attempt. A safe fix must record that the trail is partial, send every request to a second person meanwhile,
and keep trying the rest. It also needs the hub to tell damage from other failures in a form that a site can act on. We have not tried that.

**What to do.** [Mend or recover the ledger](../../docs/guides/runbooks.md#a-hubs-ledger-is-damaged).

**Test.** `test_a_damaged_deposit_keeps_no_emptied_site_from_taking_requests` in `tests/test_disks.py` is expected to fail.
