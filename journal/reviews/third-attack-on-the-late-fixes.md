# A third attack, on the late fixes

A reader who had not written them read the changes to the product in b1553be..9fb2c36, and those to `worker`, `store` and `unlearn` since 583ee7f.

## What broke, and is fixed

Each was shown with real processes, and each gave a false `complete`.

- [An id with outer spaces was missed after a recovery without its holder.](../bugs/padded_unheard.md)
- [A run that the ledger had lost was never listed again.](../bugs/lost_ledger_forgets_a_run.md)
- [A snapshot from the middle of a run hid whom it was sent later.](../bugs/snapshot_understates_a_run.md)

All three took a record for whole that a loss had cut short: a roster, a list of runs, a note.

## What held

With processes, and a folder of 9c4fe45: an id with outer spaces was erased through its plain spelling while its holder was unheard after a restart of the hubs, and loads went on.

The rest was only read.

| change | what was looked for |
|---|---|
| A review decides which spellings are erased | A spelling that waits in a draft while the command says that all is done. It exits with 4. |
| A site is told that the ledger is whole with any reply | A reply during a survey or a halt. No site is welcomed during the first, and every member is in doubt during the second. |
| Deposits resume, and share their tries | A caller that shares a try which began before its events, and a batch that resumes on another ledger. |
| Remarks on links, and the offered contributions | A link that is followed too early, and a contribution that is traced to another's checkpoints. |
| The order of a backup and a mirror | Clocks that are set back or ahead, and frames of older releases. A wrong order needs a wrong clock and an old mirror together. |
| Detached checkpoints | A start without the disk, which `mounts.json` refuses, and a folder that is deleted. |
| The loads' turn in a storm | A replay that starts from a tainted checkpoint, or never ends. |
| A Python learner's septic hours | A replay from a checkpoint that forgets the earlier slices. It reads them all. |
| Wrong FHIR links | A right link that is withdrawn. |

## The tests that were changed

| test | verdict |
|---|---|
| `a_review_of_a_full_person_*` | The refusal is right, since to accept would leave a spelling behind that no preview showed. But the test had lost its point that the patient can be erased at all. It now also demands status 422, that nobody is erased by it, and that the same request without a review erases both. |
| `a_recovery_keeps_the_order_*` | Looser. One 503 for any reason would do, where the retries had shown that a repeat is refused too. It now sends the link twice, and demands the reason that nobody has saved it. |
| The link model in b2ea4a5 | Stricter. Each of its two changes adds a condition to an allowance, so it accepts no history that it refused before. |

## Three fixes that had no test

Each test was seen to fail with its fix switched off.

| fix | test |
|---|---|
| Callers share one try at a deposit | `deposits::tests::all_who_come_during_one_try_share_the_next` in `crates/api` |
| A write is given up once there is a warning | `ledger_io::tests::a_write_is_given_up_once_there_is_a_warning` in `crates/hub` |
| `GET /v1/versions` knows the name of a version's base | `recovery::the_name_of_a_versions_base_is_traced_too_before_and_after_a_loss` in the federation tests |
