# One old match hid a registry's misspelt ids

**Found by.** An outside test of the console.

**How it showed.** A registry's list had two good ids, and the next had 60 more whose leading zeros were lost. The console said in green that erasure was requested for 60 patients, and none was erased.

**Cause.** A list was trouble only if no id of the whole list was held. That is deliberate, since most new ids of a national list are unknown.

**Fix.** The site tries a sample of the new, unknown ids under other spellings, and calls the list trouble if two or more then match patients who are still held ([the decision](../decisions/a-list-that-matches-in-part.md)). It tries the same ids again with each later list, so a nightly job does not end the trouble by sending the same file.

**Cost.** Each list of a registry costs a preview of about 13,000 spellings at most. A dry run with 20,000 new ids took 0.34 to 0.36 seconds, against 0.35 to 0.44 before, so that is lost in the noise of a busy machine.

**Tests.** `test_misspelt_ids_among_sound_ones_are_trouble_every_night_until_they_are_mended` in `tests/test_misleading_lists.py`, and the first in `tests/test_console_accounts.py`.
