# How do 3,200 tests pass every time?

Three of four landings in a row were refused by the checks. The last had passed all of them, and then failed one test on the same code. At one failure in 2,000 for each test, most runs fail, so we removed causes by kind and added no retries.

## A thread that decides the names of files

`a_database_with_a_damaged_missing_or_foreign_file_is_passed_over` copies a file from one database over the file of the same name in another. An outside review guessed that the name depends on whether the merging thread runs between two commits.
We confirmed that by delaying the second database's thread for three seconds. The test then failed with the `NotFound` that had refused the landing. Unforced, 3 of 64 copies had failed beside 40 busy loops.

In the hub's own tests the database now has no thread, and merges to rest after each commit. Two tests lost their allowances for the thread, and are stricter: one compares all files, and one demands that no merge is left without waiting.
Joining the thread would not have been enough, since the race is between the commits. The thread still runs in every test of whole processes. The product never pairs the names of two databases, so it had no such fault.

## Keys that decide who is where

Each federation drew random keys, which decide every patient's shard and who is held out. One test had failed once in 160 runs for that reason.

| option | verdict |
|---|---|
| Found each test's federation as the twin of a stored one | A twin needs a real original with as many sites, and all of a test's federations would share their keys. Tests of foreign folders need them to differ. |
| Have `init` read a seed from the environment | A variable can leak into a real founding, whose pseudonyms anybody could then undo. |
| **A hidden flag, `--insecure-test-keys`** | Chosen. The test's harness derives it from the test's name, the count of its federations and `TAMSIN_TEST_SEED`. |

`scripts/test` gives the property tests the same seed. It is 0, which was chosen before any run. The scripts in `tests/known_bugs` derive theirs from their names, unless the program is an earlier release, which lacks the flag.

## Stopwatches

Three tests of the leader guard against work that grows with a square, by a limit of 3 or 20 s on the clock. One took over 2 s on a busy machine. They keep their limits and workloads, and now count the processor's time if that is shorter.
That is still a measure of time. A count of the rows that a step reads would be exact, and should replace it once the leader has a budget of work.

## Three tries for each open bug

An open bug's script used to get three runs to show its bug. At a load of over 100 on 32 cores, all 30 showed it in their first run, so runs alone did not tell which needed the tries. We read each for a way to miss its bug, and changed eight.

| script | how it could miss | now |
|---|---|---|
| `erasure_while_members_travel_stops_predictions` | The members could arrive before the erasure. | One site's link stays at 0.25 Mbit/s until it has been asked for a prediction after the erasure. |
| `sound_hub_gives_up_after_its_clock_went_back` | The sound hub could rejoin before the restored one had started. | The restored hub listens first. |
| `switch_to_shared_members_...` | The candidate could need over 20 s, or the old model could still answer. | It waits up to 120 s, and only an answer from the new members counts. |
| `resumed_hub_of_two_hospitals_forgets_its_pause` | A lease of 2 s could lapse between the prediction and the status. | The prediction itself counts, within 120 s. |
| `hub_rebuilt_from_its_new_folder_begins_anew`, `standby_answers_until_its_site_hears_of_the_removal` | The wrong answer had to come within 15 s or 5 s. | They wait for it for up to 120 s. |
| `rebooted_site_says_records_missing_after_a_recovery`, `load_token_takes_a_stranger_out_of_the_model` | They read the status once. | They watch it for up to 30 s. |

Each script now gets one run. The longer waits end as soon as the bug shows, so only the controls are slower.
The bugs of overload cannot be forced in this way, since their trigger is that the leader or a site is too slow or too small. Their scripts run only on demand.

## A page that loads itself again

b0885af8 had passed all checks, and was then refused for `test_the_approver_sees_the_warning_that_the_sender_passed_over`. Signing out loads the page again, and the test opened the next address without waiting for that.
With a random pause of up to 80 ms between the two, that failed in 30 of 120 rounds. One function now signs out and waits for the form, and we read every other place where a test changes the address.

We also ran all 118 tests of the console in a browser with a quarter of its speed, 150 ms of latency and random delays of up to 1.8 s in its calls (`tests/slow_browser.py`). All passed, **even the test that had failed.**
We had expected slowness to widen every race, but this one needs the two loads to meet within some milliseconds. So a slow run shows only that tests wait for what the site sends.

## A test at the edge of its memory

`test_large_certificates_that_nobody_reads_do_not_kill_the_site` had failed once, and then passed 76 times. Its verdict hid that some runs came within a few MiB of the cap. That was [a bug of the site](../bugs/threads_keep_the_memory_of_large_replies.md).

## What is left

We did not change the limits of these fault tests, and have no condition to put in their place yet: the election within 5 s in `crates/ledger/tests/ledger/faults.rs`, the 8 s in `slow_clients.rs`, the 500 ms in `authors.rs`, and the leases of 1 s in `leases.rs`.
