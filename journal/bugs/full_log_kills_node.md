# A full log killed the node

**How it showed.** With its log on a full disk, a site aborted at every request to erase.

**Cause.** The logging library reports a failed write with `eprintln!`, which panics when that write fails too, and a panic ends a node.

**Fix.** The library's own reports are switched off, and the program's last error is written without a panic (`terminal/src/program.rs`).

**Test.** `test_a_node_outlives_a_log_that_cannot_be_written` in `tests/test_disks.py` logs to `/dev/full`, at a site and at a hub. The chaos fault `fill-log` does so under load.

**Cost.** Lines that cannot be written are lost in silence. The audit trail does not depend on them.
