# Are the fault tests and the promises as strict after 50c21acd as before?

Two readers who had written none of it compared each change with what it replaced. One also compared all 196 promises with their first wording.

## The tests

| change | what it had lost | now |
|---|---|---|
| [The simulated EHR of chaos](../bugs/chaos_takes_a_refused_load_for_a_confirmed_one.md) | The last probes left out the patient of an abandoned load. | They include her. |
| The simulator's excuse for a restored patient whose request returns later (seed 900000067) | It outlasted her purge, so the site could have stored her again unnoticed. | It ends with the purge. |
| The runner of expected failures | A try that did not reach its check was forgiven if a later one showed the bug. | Every try must reach its check. |
| Five deleted scripts of fixed bugs | Their successors ran easier cases. One sent its request until it took effect, where the script had sent it once. | All five are in [`tests/known_bugs/fixed`](../../tests/known_bugs/README.md), with only their first lines changed. |

The other changes are as strict as before. They include the tests that now consent to a halt, and the judge of promise 130.
That judge had failed seed 201002 wrongly: it left out one hospital and so counted 8 of 9 members, where 11 of 12 served.

Two gaps are older, and remain. That judge excuses one hospital's members whatever keeps them out, although the product does not excuse retraining. Two tests of succession halt only because they reuse a folder, and no case lacks that witness.

## The promises

Three had gained sentences that excused a wrong answer: 67 an undated stranger in a merge, 102 a hub's fast clock, and 105 a long request that stood in part.
Those sentences are gone. Each fault is fixed in part, and what is left of it is an open bug with an expected failure.
Promises 38, 52, 80, 83, 135 and 176 now state in their own words what the fixes cost.

## The changes after e79c60db

A third reader had six objections. We have mended them, and nobody has read those mends.

| change | now |
|---|---|
| The callers who list many drafts had got 400 s instead of 90, since replies had taken 77 s on a busy machine. | They have 90 s again. |
| The test of a feed's long request accepted any status but 503, and never ran its worse case. | It runs both cases, and demands the exact status. We did not put back the finder's limit of five seconds, since no test here times speed. |
| Two checks of FHIR series followed an expected failure, and so never ran. | They are tests of their own. |
| The check of named files without their deletions had gone with an undone fix. | It is an expected failure. |
| The test of a placeholder had lost its two spellings, and had 50 stays instead of 2,500. | It runs both workloads, under `--ids local`, where those spellings name one patient. |
| Nothing checked any more that a layout which is held back takes over once it has members. | That has its own test. |

The simulator's engine never moves rows to its scratch space, which is not mended.
