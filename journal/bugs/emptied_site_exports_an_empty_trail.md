# An emptied site exported an empty trail

**How it showed.** An independent test of recorded histories under faults found it. A site came back with an empty disk while no hub answered. The export of a past period got 200, with no requests, no gap and no warning.

**Cause.** The export went on after three seconds, and put its warning in a new event, which lies outside any past period.

**Fix.** Both routes that read the trail answer 503 until the site has compared it with the ledger once since its start.

**What else was weighed.** With a warning in every export, a script would still file an empty period and see exit code 0.

**Cost.** After a start, the trail cannot be read until a hub has answered, even if the disk has lost nothing. The site cannot know that.

**Tests.** `test_an_emptied_site_shows_no_trail_until_it_has_it_back` in `tests/test_trail.py`.
