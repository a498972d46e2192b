# An old table undid a correction made since the loss

**Found by** an independent test of the second fixes for stays and models.

**How it showed.** A stay had the mistyped year 2002 when its site lost `data/`. A dated table put that right. The operator then sent last night's export again, which undid the correction, and a limit on age erased the stay. Values and removed hours came back likewise.

**The cause.** A table that gave exactly the lost records counted as newer than all that the disk had. But it is older than any load since the loss.

**The fix.** It counts so only if it changes no hour or date of which a dated load or a whole stay has spoken since the loss (`Merged::yields_to` in `unlearn/src/load.rs`).

**The cost.** The lost value never comes back, so the patient is listed as missing until a write-off, as whenever the source has changed a lost row.

**The tests.** The two that begin with `test_the_lost_table_undoes_no` in `tests/test_restored_copies.py`.
