# Does every open bug have a test that shows it?

We went through the README's known issues and the marks in the list of promises. Five entries had an expected failure that they did not link: three false alarms of `records_missing`, the correction after a clock went back, and the copy from before a write-off.
The entries below had none. Each still showed, and each script passed with its trigger left out. Most are [limits in which two pasts look alike](limits-without-a-fix.md), and we made no new attempt at those.

| bug | what shows it now |
|---|---|
| Every copy of a request is lost at once. | [A script](../../tests/known_bugs/ledger/request_is_gone_with_every_copy.py) |
| A removed hospital has the only copy of a request. | [A script](../../tests/known_bugs/ledger/removed_hospital_takes_the_only_copy_of_a_request.py) |
| It has the only copy of an erasure's times. | [A script](../../tests/known_bugs/ledger/removed_hospital_takes_the_only_copy_of_an_erasures_times.py) |
| A hospital whose roster is unknown has lost its keys. | [A script](../../tests/known_bugs/fixed/hospital_without_keys_keeps_every_erasure_open.py) |
| A rebooted site says `records_missing` after a recovery. | [A script](../../tests/known_bugs/ledger/rebooted_site_says_records_missing_after_a_recovery.py) |
| An old value without a time passes for a correction. | [A script](../../tests/known_bugs/stays/undated_old_value_passes_for_a_correction.py) |
| One stay lies under two patients, with other values. | [Since fixed](../bugs/moved_stay_with_new_values_outlives_its_erasure.md) |
| A removed hospital's standby answers. | [A script](../../tests/known_bugs/model/standby_answers_until_its_site_hears_of_the_removal.py) |
| A damaged `standby.json` leaves no standby. | [A script, since fixed](../bugs/damaged_standby_refuses_predictions.md). A second copy would help, but promise 141 has the site report the damage and refuse loads, and every retirement of a standby would have to reach both copies. We have not built it. |
| A link from a time of doubt becomes a draft. | `open_bugs` in `crates/protocol` |
| A draft that is too large to judge sets a stranger aside. | The same |
| A dishonest leader hides a fence from a site. | The same |
| A dishonest leader's certificate lacks a holder. | The tests of certificates in `crates/proof` |

## Still without a test

- A dishonest leader's certificate that lacks an identifier. No unchanged program makes one.
- A copy from before a write-off can reach [the first version after its restore](../bugs/copy_from_before_a_write_off_is_trained_on.md). That is a race within the site. Three runs with one patient, in which the welcome was held back for two seconds, did not show it.
- A new leader's [slow welcomes among 400 hospitals](../measurements/four-hundred-hospitals.md#open-a-new-leader-after-many-storms). The likely cause is [now bounded](../bugs/welcome_lists_every_owed_erasure.md), but the run takes 500,000 erasures and has not been repeated, so promise 75 keeps its mark.
