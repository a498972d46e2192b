# The Python client erased more than it previewed, and misreported a large frame

**Who found it.** A tester of the clients and connectors.

**How it showed.** A link that was made between `Client.preview` and `Client.erase` erased a person who was never shown.
In a frame of over 100,000 rows, a bad cell in row 100,006 was reported as in row 6, and of two different rows under one key the later one won in silence.

**Cause.** The client dropped the preview's `linked` and `unknown_sites`, and could not send `reviewed`. It sends a large frame in pieces, and the site judges and numbers each piece by itself.

**Fix.** A `Forecast` has `linked` and `unknown_sites`, and `erase` takes `reviewed`. Before it sends the first of several pieces, `load` looks for different rows under one key in the whole frame.
The refusal of a later piece has a note that says where that piece began.

**Tests.** `test_the_python_client_erases_nobody_whom_its_preview_did_not_show` in `tests/test_office.py` and `test_a_frame_that_goes_in_pieces_is_judged_as_one` in `tests/test_python_package.py` failed without the fix.

**Cost.** A large frame is grouped by its keys once, in the client's memory.

**What stays as it was.** The pieces before a refused one stay loaded, as the method's description says. A caller who passes no `reviewed` follows every link, as over HTTP.
So does a `tamsin erase` that does not ask, since it knows nothing of an earlier `--dry-run`.
