# A removed hospital cannot be audited

**This is open.**

**How it shows.** `tamsin audit` fails at a removed hospital, which goes on attesting the erasures of its patients. Those attestations rest on its signature alone.

**Cause.** An audit begins by having a hub sign the site's contribution in service, and a removed hospital has none.

**Why it is open.** Its files could still be searched for erased patients. That needs a report of another kind, which compares nothing with the ledger's checkpoints, and was not tried.

**Meanwhile.** Audit a hospital before removing it. Afterwards, have it [empty its `data/`](../docs/guides/hospitals.md#remove-one) and its mirror.

**Test.** `membership::a_removed_hospital_can_be_audited` in the federation tests is expected to fail.
