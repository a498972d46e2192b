# `tamsin erase` promised a draft, and then erased at once

**Found by.** An outside test of the clients and connectors.

**How it showed.** The preview said that the list would need a second person. While the officer read it, an earlier request left the limit's window, and her yes erased the patients with no draft.

**The cause.** The console sends `draft_only` after such a preview. The command did so only for lists of over 50,000, and never for stays.

**The fix.** The command sends it whenever the preview that it showed had promised a draft.

**The test.** `test_a_promised_draft_is_made_even_if_the_limit_has_eased` in `tests/test_office.py`.

**What it costs.** Nothing.
