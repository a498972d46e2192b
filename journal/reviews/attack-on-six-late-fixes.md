# Did six late fixes hold?

A reader who had written none of them read each diff and the code around it. Only the detached disk was also attacked with real processes; the other verdicts come from reading.

| fix | what was tried | verdict |
|---|---|---|
| A linked list is taken in steps (953b227) | an empty list, a list sent again after half of it was taken, a step that takes nothing, an approval that is cut in two | Held. Each step takes at least one order, and the site checks that the reply is a prefix of what it sent. |
| A cancellation can be repeated (953b227) | a repeat after the draft was approved, after its list was restored, and after another list erased both ends | Held. The first two are refused, and the last changes nothing. |
| A detached disk is noticed (162f4eb) | an empty mount point, an older folder beneath it, a disk with only the checkpoints, a disk that goes in the midst of a purge | [Broke in three ways](../bugs/detached_checkpoints_escape_purges.md), all fixed. The recovery log and the trail went on writing to the right disk, through files that were open. |
| An audit in part exits with 3 (162f4eb) | each way to skip a check | Held. Members that are taken on trust still give exit 0, as [the documents say](../../docs/proof.md). |
| The warning goes by measured rows (162f4eb) | a learner over a base, a site that shares nothing | Held. |
| A site without the learner is not ready (a6d075f) | a candidate that changes between two reads, a blend, a learner that is removed after the site was ready | Held. |
| A token is checked after the wait for room (90b9fbc) | every other wait for room, and requests without a body | Held for every request that changes something. A preview or lookup can still wait for room after its last check, and is then answered. |
| Loads under way count against a patient's limit (90b9fbc) | a caller who hangs up, two loads that refuse each other, a correction past the limit | Held. |
| `may_lack_anyone` is in the reply (ca2fc5d) | a list in several parts, an older site's reply | Held. |

## The audit tests that now expect exit 3

| test | verdict |
|---|---|
| `an_audit_that_cannot_judge_all_passes_in_part_and_still_finds_a_tainted_checkpoint` | Stricter. It demands 3 where it demanded 0, and the shared helper now checks `verify` and `verify --strict` on every report. |
| `loads_and_erasures_raise_no_false_alarm` | As strict. At 9c4fe45 an audit that skipped a check said "Passed" and exited with 0, so the test accepted the same audits. It still forbids exit 1, and an exit 3 without a report. It now also demands 3 exactly when a check was skipped. |
| `no_audit_exits_with_0_while_a_retired_checkpoint_is_kept` (aea01e6) | Stricter. It demands 3 and "Passed in part", where any code but 0 would do. |
