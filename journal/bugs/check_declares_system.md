# A check of links settled a system's form

**How it showed.** A tester of the latest fixes found it. After a check at site-1 had named `site-2|x`, site-2 could never declare a form. The route had not been released.

**Cause.** `POST /v1/links/check` read its ids as a link does, which declares a system at its first use.

**Fix.** It reads them as a look-up does. A row with fewer than two different ids is not refused there, and is never named.

**Test.** `fhir::a_check_of_links_declares_no_system` in the federation tests. The fix costs nothing.
