# Dates of birth of six digits contradicted nothing, and a stranger was erased

**Who found it.** An independent test of the fix for [unknown dates of birth](unknown_birth_dates_agree_and_erase_a_stranger.md), which had brought the bug in.

**How it showed.** Two charts had the dates `500304` and `710812`, and one national number by mistake. Erasing that number took both with no draft.

**The cause.** The fix took every text for a placeholder that had four digits in a row and no year from 1901 to 2099. We had thought that to state nothing is the safe side, but a number that is itself asked for takes every chart that does not contradict another.

**The fix.** Only a short list of years counts as placeholders. Every other text with digits is a date again, which also keeps those of other calendars, such as the Thai year 2493.

**What it costs.** Two charts with the same rare placeholder, such as `1850-01-01`, agree.

**The test.** `a_placeholder_is_no_date_of_birth` in `crates/site`.
