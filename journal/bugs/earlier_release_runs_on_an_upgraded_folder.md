# Release 0718e156 ran on an upgraded folder

**Found by** an outside test of the operator's tools.

**How it showed.** The earlier program started on a folder that this one had used, and wrote to its audit trail. Nothing was lost, since the hubs refused its wire format.

**The cause.** We had raised the wire format and the vocabulary, but not the format of folders.

**The fix.** It is now 5.

**The test** is `the_release_is_the_same_wherever_it_is_told` in `tests/test_saying_what_is_wrong.py`.
