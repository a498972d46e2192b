# Which history's version of an hour is newer?

**The problem.** [Ancestry](which-copy-is-newer.md) compares whole patients. When every node goes back to a backup and work goes on, a copy from the abandoned history can return, and each history may then have the last word on other hours.
[An attack](../reviews/attack-on-stored-records.md#what-stays-open) left these cases, and we saw each fail with real processes:

1. An hour was sent again with the backup's own value. That made no new holding, so the abandoned mirror still descended from the confirmed one, and changed the hour.
2. Any other hour was changed. That made a rival of the mirror, whose corrections were all dropped in silence.
3. The hub and `data/` came from the abandoned history, and the mirror from the later one. The later correction was dropped in silence.
4. A backup from before a write-off brought back a removed hour. The alarm ended with the patient's next load, and beside a whole mirror there was none.

The first two pull against each other, which is why the first had been left: whatever makes a rival of the abandoned mirror also drops an honest mirror's corrections.

| option | why not, or why |
|---|---|
| A new holding for every load | It mends the first case and widens the second. Every nightly table would also write every patient to the ledger. |
| Note an unchanged load in the frame alone | If `data/` is then lost, the abandoned mirror passes for current. |
| The later arrival wins | A restored machine's clock can be behind, and would then undo a confirmed correction in silence. |
| An alarm whenever rivals differ | It also sounds when every differing hour was sent since, and only a write-off ends it. The mirror's corrections are still lost. |
| **Each hour names the holding of its last load** | It proves which version was built on the other, hour by hour. |

**The rule.** A rival's hour wins if the rival descends from the load that last sent that hour here. If neither knows the other's load, the later stated time wins, as it would have in one history.
Without two stated times the confirmed value stays. If the rival's then seems to have come later, it counts as lost, so a clock can raise an alarm but never change a value.
The lost checksum covers only the disputed rows. With the rival's whole checksum, no resend could have ended the alarm once each side had a newer hour.

An unchanged hour makes a new holding only the first time that a process is sent it. No other history can branch off while that process runs, so later repeats have nothing to add.
The new holding mends the first case, the comparison by hours the second, and the alarm the third.

**What random histories found.** `tests/test_histories.py` takes every node back to one random backup and the mirror to another, twelve times over, with 600 patients and two values. Each hour must have the value that was sent last in either history,
or its patient must be listed as missing. The code before this rule failed all 3 seeds that we tried. Our first version failed 3 of 12: where both copies had the same value, it kept its own older note of the load,
and a third copy then passed for newer than both. With the later note it fails none of the 12.

**Cost.** After each restart of a site, the first table rewrites its patients' frames and confirms them to the ledger, as a first load does. It trains nothing. Neighbouring hours of one load share a note of about 25 bytes, and a live feed has one for each hour.

**After a write-off.** Rows only grow, so an ancestor can have an hour that the confirmed holding lacks only if that hour was written off. A frame now lists the hours that came back with such a copy,
and `records_missing` lasts until each was sent, removed or written off again. The search for a checksum already worked out which rows it was made of, and now says so.
We first meant to drop those hours, and wrote the test that way. But [nothing tells a removed hour from a lost one](../reviews/limits-without-a-fix.md#a-copy-is-from-before-a-write-off), and the returning copy may be its last.

## An alarm that no resend could end

If the hubs go back to before a patient's records were lost and sent again, and the site may have gone back too, the ledger's note lies in the gap of the frame's list of ancestors.
The site then expected values that had since been corrected, and only a write-off ended the alarm. In four random series of 16 restores that had such alarms, the new holdings raised them from 31 patients to 57. Six other series had none.
A disputed hour had the same fault whenever the source's present value was not the dropped one.

The cause is that a checksum can ask only for values. But where the site has the other frame, it knows the hours in which the two differ. It now lists those (`store/src/disputes.rs`),
and the loss ends once each has had a load that would have replaced the dropped value in one history. After that, both possible pasts lead to the same records.

| other option | why not |
|---|---|
| Let any resend of the patient end the alarm | An export from before a lost correction would end it too. |
| The ledger lists a site's runs, and a frame counts all their lower revisions as ancestors | A backup can be taken in the middle of a run, whose later revisions are then no ancestors. That trades a false alarm for a silent loss. |
| The hubs give back every earlier seal of a patient whose frame is lost | It would close most gaps. But hubs cannot read seals, so they must keep or search one for every load, and a recovered ledger has only the last. We have not built it. |

## What is left

The alarm still sounds at first, because two pasts look alike. In both, the hubs' backup has revision 1 of run X, with a pulse of 250. The site's has revision 3 with a pulse of 85, and its only listed ancestor is revision 2, which it took from a seal.

1. Run X loaded 250. Another run corrected that to 85, the disk was lost, and 85 was sent again. The site lacks nothing.
2. Run W loaded 70, and the same correction, loss and resend followed. Then every node went back to the start, and run X loaded and confirmed 250. The site's backup is from the abandoned history, and lacks that row.

The only trace of run W was in the frame that was lost. If no copy of revision 1 comes back either, the site cannot even know which hours its checksum covers, so a resend of other values proves nothing.
That case still needs a write-off, and `tests/test_restored_copies.py` has its expected failure.

Where both histories were sent an hour without a time, [the machine's list of runs orders them, or else the alarm sounds](../bugs/correction_is_dropped_after_a_clock_went_back.md). That page says where a clock still decides.
