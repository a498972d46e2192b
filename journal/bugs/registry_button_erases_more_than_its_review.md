# A registry's button erased more than its review showed

**Found by.** An independent trial of the console in a browser.

**How it showed.** A review showed nobody new. A colleague cancelled a draft, and the button erased two patients. A link made after a review was followed too.

**Cause.** The confirmation was a new call, bound to nothing.

**Fix.** A dry run shows the linked identifiers, and gives a fingerprint of all whom it would erase. The console and the command at a terminal send that back, and the site refuses if it differs. A link that comes later still becomes a draft.

**What else was weighed.** Drafting every new link, as Erase does, needs the reviewed identifiers in the request, whose body is the file.

**Cost.** A dry run needs a hub, and a changed link needs a new review.

**Test.** Two browser tests in `tests/test_registries.py`, which were not run without the fix.
