# After an upgrade, a federation waited for hospitals that it had removed long ago

**Who found it.** An independent test of the operator's tools.

**How it showed.** Under 6881317d, two of four hospitals were removed and shut down. After the upgrade to d5d8d780, every request, load and certificate got 503 for good.

**Cause.** The first keepers confirm nothing until a quorum of all members has saved their naming. That quorum also counts each removed hospital whose removal no handover has covered,
because an older copy of the ledger would count it in a survey. Release 6881317d had no handovers, so all its removals were in doubt.

**Fix.** One migration, in `protocol/src/state/before_keepers.rs`, runs in the entry that names vocabulary 2. It takes a removal as kept if the ledger enacted it, or went on to publish a version, before it had ever named a keeper.
That is safe because a copy of the ledger that lacks such a removal names no keepers either, and so no quorum can end its survey. The migration also takes those hospitals out of a handover that is under way,
which frees a federation that d5d8d780 has already stopped. It is part of applying one entry, so it cannot be left half done.

| option | outcome |
|---|---|
| Count no removed hospital in a first handover | It reopens the hole of [the attack on the keepers](../reviews/attack-on-the-keepers.md), where a recovery brings back a removal that few had saved. |
| Change what the first `Keepers` event does | Hubs of two releases would then disagree about one entry during a rolling upgrade. |
| Recognise an earlier release by the absence of `BeginSettingAside` | We guessed that every ledger of d5d8d780 has that event. Only one with links does. |
| **Note the removals while no keeper has been named, and act when vocabulary 2 begins** | Built. |

**What is left.** With over seven hospitals, d5d8d780 too can enact a removal before it names keepers, if the whole ledger was lost and half the hospitals are down. The migration cannot tell that removal from an older one, and takes it as kept.
With several hubs the migration waits until all of them have run this release at once.

**Test.** `test_the_members_go_on_without_the_hospitals_that_were_removed` in `tests/test_earlier_ledgers.py` starts from real folders of 6881317d, and from the same folders after d5d8d780 has run on them. Both cases fail with d5d8d780.

**Cost.** None at run time. The hub's database has a new format, and is rebuilt once.
