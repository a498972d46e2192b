# A second start before a recovery hid the trail's loss

**How it showed.** An independent test of recorded histories under faults found it. A site lost its disk together with the ledger, and was started twice before the recovery. The export of the lost period was empty and looked whole.

**Cause.** `unwitnessed` dated its doubt from the last event before the present start. The first start's own line had moved that past the loss.

**Fix.** The doubt dates from the last event that the ledger still knows of.

**Cost.** After a recovery from an empty ledger, the export of every earlier period has an `unwitnessed` line, also at sites that lost nothing.

**Tests.** `doubt_begins_at_the_last_witnessed_event_whatever_the_site_has_written_since` in `office/src/chronicle.rs`.
