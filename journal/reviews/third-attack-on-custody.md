# A third attack, on audits that erasures wait for, and on memory

A reader who had written none of them attacked three changes: that [`complete` waits for an audit](../bugs/frozen_ray_node_keeps_erased.md#an-audit-had-the-patient), that
[a request gets no more room than there is memory](../bugs/sorted_table_kills_site.md), and the fixes for [a lost run](../bugs/lost_ledger_forgets_a_run.md), [a snapshot](../bugs/snapshot_understates_a_run.md) and [lost spellings](../bugs/padded_unheard.md).

## What broke

All five concern audits. The named tests are in `tests/test_custody.py`, and each failed without its fix.

**An audit that was suspended held every erasure for ever.** The limit of 48 hours was kept by a thread of the audit, which stands still after Ctrl-Z, or while its terminal takes no output.
That thread now keeps a timer of the kernel set, which sends SIGKILL five seconds after the limit. It is never set to more than that, so a suspended audit also dies if no erasure waits.
Test: `test_an_audit_that_cannot_end_itself_is_killed_once_an_erasure_has_waited_two_days`. Only Linux has this timer.

**Ending an audit that ran as root left erasures waiting for ever.** With a Python learner, the site took over the audit's runs, and could never sweep them, because they were another user's. The status had itself advised ending the audit.
A site now lets go of any user's run on its own machine once it sees neither a process nor a folder of it. Where `/proc` hides other users' processes, it waits as before.
Tests: `test_no_erasure_waits_for_the_workers_of_another_users_audit_once_they_have_ended`, and the one in `whereabouts.rs`.

**After a restart, an erasure also waited for audits that had begun after its purge.** Each session with the hubs purges again, and that looked like a first purge. Overlapping audits could so add 48 hours again and again.
An audit now lists in its folder the patients whom it has found in the files, and only they wait. Without an intact list, everyone does.
Tests: `test_a_restart_makes_no_erasure_wait_for_an_audit_that_began_after_its_purge`, and one in `readings.rs`.

**A killed audit's workers were forgotten with the disk.** The site took them over only at the next purge, so until then neither the mirror nor the ledger knew of them. It now does so at once.
Test: `test_a_killed_audits_workers_are_remembered_though_the_disk_is_lost_before_any_erasure`.

**An honest site failed its audit while root ran another,** with a umask of 077, because root's notes could not be read. They were then given to the folder's owner, which [opened a hole](../bugs/root_audit_follows_links.md); root is now refused.
This needs two users, so it was run by hand, before and after, with the site as `nobody`. So were Ctrl-C and Ctrl-Z.

The runbook's backup now leaves an audit's folder out, since `tar` fails on a file that changes while it is read. That was found by reading.

**Cost.** An audit writes 16 bytes for each patient at each reading, and a site lists `data/` ten times a second. No stored format and no message changed.

## What held

- An erasure that waits for an audit still waits after the site has restarted.
- Under `ulimit -d` of 512 MiB and of 1 GiB, a site took loads of 50,000 and 100,000 rows, 20,000 stays with ids of 120 bytes, batches of predictions for the last two, a stay of 5,000 hours and a request to erase 5,000 ids.
- Nothing was found in the fixes for lost runs and lost spellings, which were read and not attacked with new scripts. A removed hospital can still take its runs off the ledger's list, so comparing that list does not bring them back.

## What is assumed

The runs of an audit that is still alive are noted in `data/` alone, so end it before you replace the disk. No erasure waits for the audit of a copy, which is a backup.
If an audit is killed in another container, or its workers are behind a command that the site does not have, they are away until an operator writes them off. The status says so.

## The changed tests

- `test_an_audit_that_has_read_a_patient_is_over_before_the_erasure_is_complete` is stricter than the expected failure that it replaced. It also demands the retraining, the status and the later `complete`.
- `test_audits_that_fill_the_cluster_give_way_to_an_erasure_and_then_pass` demanded `complete` while audits had the patient, which is the unsafe answer. It still demands that the erasure retrains before the audits are let go, so it is as strict.
- `requests_that_each_want_more_memory_do_not_wait_for_each_other` has 200 MiB to spare in place of none, because promises of that size are now checked. It is as strict: it fails if a request keeps its promise while it waits.
- `a_table_is_given_as_much_room_as_there_is_memory_for` and `long_ids_count_against_the_limit_on_rows` had never been seen to fail. Each does once its bound is taken out.

Some tests of `tests/test_custody.py` could have failed on a busy machine. A restart could cut short a run on the second make-believe machine, which was then counted as away, or was left out of reach for good.
That machine can now always be swept, and the tests count only the first. A worker could read half of the file that names its machine, and a 503 was not retried.
The test of a note that outlives its run now looks for the note at the moment of `complete`.
Afterwards the whole file passed with six of its tests at a time on two cores of a busy machine.
