# The console saved a gateway's page as the certificate

**Who found it.** An independent test of the clients at 06b20d1d.

**How it showed.** A gateway answered with its own sign-in page and the status 200. The console saved that page as a certificate and as an export, and showed no error.

**The cause.** The console took any 2xx for the site's answer, and noticed a page only where it parsed JSON.

**The fix.** Every call refuses a web page unless it asked for one, as the Rust client does. That covers signing out too. The printable certificate is a web page, so it is printed only if it has a certificate's title.

**What was weighed.** Checking each download's own media type would have left out signing out and printing. A gateway's 200 that is not labelled as a web page is still taken for a download.

**The test.** `tests/known_bugs/fixed/console_saves_a_gateways_page_as_the_certificate.py`.

**The cost.** None.
