# A removed hospital could not be audited

**How it showed.** `tamsin audit` failed at a removed hospital, which goes on attesting the erasures of its patients. Those attestations rested on its signature alone.

**Cause.** An audit begins by having a hub sign what the ledger has of the site, and hubs refused that to a removed hospital. It also compared each shard with the site's contribution, and such a hospital has none.

**Fix.** Hubs now sign that extract for it too. The audit searches its files as any other's, retrains the stand-in model that it keeps, and fails it for any checkpoint that this does not give.
The report has the scope `removed`, which is valid only with the approvals of the removal and a hub's word that the hospital is out of the model. So no member can have itself judged more lightly.

**Test.** `membership::a_removed_hospital_can_be_audited` in the federation tests, which also plants an erased patient, and `a_member_cannot_have_itself_judged_as_a_removed_hospital` in `crates/proof`.

**Cost.** Such an audit covers every shard, even with `--sample` or `--certificate`. Its report needs this release's `tamsin verify`. Other reports are unchanged.
