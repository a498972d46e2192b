# A rebooted follower made a restart wait for a hospital

**How it showed.** Three hubs restarted while a hospital was down. The last leader and a second hub were intact, and only the third had been rebooted. It happened to take the lead, and nothing was served until an operator left that hospital out.

**Cause.** Every hub that had led since just before the survey had to vouch, also the one that began it.

**Fix.** Only those that led before the last cold start must (`State::to_vouch_for`). Whatever is lost was written before that start, either by one of them or after a claim that a majority had.
A hub that leads during the survey still has to vouch at the next cold start, if the survey has not ended by then.

**Test.** `doubts::every_hub_that_led_from_just_before_a_survey_until_the_last_cold_start_must_vouch` in `crates/protocol/tests/leader`. It replaces a test that demanded the needless word, and adds a second cold start.

**Cost.** The hubs' snapshots have a new field.
