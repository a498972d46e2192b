# A snapshot of a site's disk brings back a standby that it had removed

**Found by.** An outside test of the checks of backups.

**How it showed.** A site removed its standby because one of the standby's patients was erased. Its disk went back to a snapshot while no hub could be reached, and the standby answered again.

**The cause.** A site told an old standby only by a stamp on the same disk, which a snapshot takes back too.

**The fix, while the machine stays up.** The site notes its standby's version in the machine's memory, beside its witness. If it starts with another, that one is silent until a hub has cleared it.

**After a reboot no fix exists.** Take a machine whose site stops at some moment, and a snapshot from that moment.

- In one past the machine stays off. It boots a day later during an outage, and promise 80 has its standby answer.
- In the other the site runs on and removes the standby. The machine boots from the snapshot a day later, during the same outage.

Both have the same disk, the same clock, an empty memory and no message.

| what might tell them apart | why it does not |
|---|---|
| The time since the site last ran | It is a day in both. An expiry would only move the error to long power cuts. |
| A mark on the mirror | A snapshot of the machine takes its disks back together. |
| A key that only the hubs hand out, or a check after every reboot | The standby would be silent in the first past. A power cut that takes the hospital's line with it is what a standby is for. Commit 9c5eab82 went only part of that way, and failed two fault tests. |

The standby answers only until the site reaches a hub, as it does at any site that was away while one of its patients was erased.

**The tests.** `test_a_rollback_in_place_silences_a_standby_that_the_site_had_removed` in `tests/test_backup_faults.py`. [The script with a reboot](../../tests/known_bugs/model/snapshot_brings_back_a_removed_standby.py) stays an expected failure, and its reboot now takes the new note away too.

**The cost.** One more file in `/dev/shm`.
