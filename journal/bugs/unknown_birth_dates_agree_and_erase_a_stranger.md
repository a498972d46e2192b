# Two unknown dates of birth agreed, and a stranger was erased

**Who found it.** An independent test of clients and connectors.

**How it showed.** Two hospitals wrote `UNKNOWN` for a missing date of birth, and a national number was mistyped on one chart. Erasing its owner erased the other hospital's patient with no draft. `1950-03-04 00:00:00` also contradicted `1950-03-04`.

**The cause.** Any text but a null marker was hashed as a year, and equal hashes agree.

**The fix.** A text is no date if it has no digit from 1 to 8, or one of the eight years that databases and programs use for none, such as 1900. [A wider rule](short_birth_dates_contradict_nothing_and_erase_a_stranger.md) was wrong. A time after a space is dropped like one after `T`.

**What else was weighed.** Refusing all but the ISO form would stop feeds that send `04/03/1950` at every hospital, which works. Treating those as unstated would lose the contradictions that protect strangers.

**What it costs.** A placeholder that is a possible date, such as `1970-01-01`, still agrees. The hubs have only hashes, so charts that were sent with a placeholder must be sent again.

**The test.** `a_placeholder_is_no_date_of_birth` in `crates/site`.
