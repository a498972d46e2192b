# The console downloaded a stale certificate

**How it showed.** An open request warned that a linked identifier was not erased, and its button downloaded a certificate that named no draft.

**The cause.** The button held the file that had been fetched when it was drawn. The page keeps an old element if the new one looks the same, so the newer file was dropped.

**The fix.** The button fetches the certificate when it is pressed.

**The test.** `test_an_open_request_downloads_a_certificate_that_names_a_later_draft` in `tests/test_console.py`.

**The cost.** A download needs the hubs at that moment, and says so if it fails.
