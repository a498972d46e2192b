# Look-ups at a site with a mirror stopped its requests

**How it showed.** An independent test of the fixes for the privacy office found it. With a quota of 1 MiB, about 5,600 look-ups by an `audit` token made every request to erase get 503. [Holding answers for their events](../decisions/an-answer-waits-for-its-events.md) had brought this in.

**Cause.** At such a site every recorded call sends a mark, where there had been one a second. One quota paid for all marks, and a request is not confirmed without its own.

**Fix.** A mark that this quota refuses is paid from the quota for requests. A site that has been told that the first is used up sends marks only for requests, decisions and declarations, until it is told otherwise.

**What else was weighed.** A mark that says what it is for needs a new message. Pacing the marks of look-ups would delay each by up to a second at every mirrored site. The trail's quota cannot pay, since marks must go on when deposits have used that up.

**Cost.** While the quota is used up, look-ups are answered without a mark, as while no hub answers, and the status has a `trouble`. A hub of the last release still refuses the marks.

**Tests.** `a_requests_mark_is_taken_although_earlier_marks_have_used_up_their_quota` in `protocol/tests/leader/quotas.rs`. The site's side has no test of its own.
