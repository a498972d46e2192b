# A backup from before a recovery stopped every erasure

**How it showed.** Long after a recovery, one site was restored from an older backup. It waited for `tamsin recover`, and every erasure waited for it.

**Cause.** The backup had a head from the lost history. The operator's consent to leave that history was known only to the disk that had been replaced.

**Fix.** A site that recovers into a new epoch gives the ledger a signed *endorsement* of the new head, [just before it vouches](halt_hides_lost_records.md). If it later shows a lost head of an earlier epoch, the welcome
brings that endorsement back, with a proof that the ledger extends it. The site checks its own signature, gives back what the backup remembers, and goes on.
Taking the hub's word for the consent would have been shorter, but a hub could then fork any site unnoticed.

**Tests.** `recovery::a_backup_from_before_a_recovery_*`, and `lying_hub::a_fork_needs_*` in `crates/protocol/tests/leader`.

**Cost.** One small event for each site and recovery. A recovery that an earlier release made has no endorsements, so a backup from before it still needs `tamsin recover`.
