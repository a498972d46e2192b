# Over a narrow link an emptied site never got its trail back

**Who found it.** A tester who attacked [the fix of the forgotten limit](limit_forgotten_after_restore.md).

**How it showed.** A site without a mirror lost `data/`, with a trail of over 1 MiB and a link of 1 Mbit/s from the hub. It filled that link for ever, and answered 503 about erasures and to every request under a limit.

**Cause.** A page of deposits had up to 1.5 MiB, a request to the hubs expires after eight seconds, and after each failure the site began again with the first page.

**Fix.** A deposit has about 128 KiB at most instead of 512, and a page under 200 KiB. The site keeps the pages that have arrived, for as long as the ledger's latest deposit stays the same.

**Test.** `test_an_emptied_site_takes_its_trail_back_over_a_narrow_link` in `tests/test_office.py`, at 500 kbit/s, failed without the fix.

**Cost.** A long trail takes four times as many ledger entries to deposit, and about eight times as many questions to take back. No format changed.
By arithmetic, a link below about 200 kbit/s can still be too narrow for a page, so give such a site a mirror.
