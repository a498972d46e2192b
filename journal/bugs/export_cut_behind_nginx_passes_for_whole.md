# Behind nginx, a part of an export passed for the whole

**Found by.** An outside test of the clients and connectors.

**How it showed.** A site stood behind nginx with its default settings, and was restarted during a download. `tamsin export --csv` saved 10,000 of 200,000 requests and exited with 0. `tamsin trail --csv` did the same.

**The cause.** Both routes stream their reply, and mark a failure by breaking the connection. nginx speaks HTTP/1.0 to the site unless it is told otherwise, and there a closed connection is a reply's normal end.

**The fix.** A reply to HTTP/1.0 always has a length. The site first writes a streamed one to a file without a name, and answers 503 if that fails.
We did not refuse HTTP/1.0, because a default gateway should work. A last line as a mark would have changed both formats, and would protect only clients that look for it.

**The test.** `test_a_gateway_that_speaks_http_1_0_can_tell_a_part_of_an_export_from_the_whole` in `tests/test_gateway.py`, and `a_stream_that_fails_is_refused_if_it_needs_a_length`.

**What it costs.** Over HTTP/1.0 an export begins only once it is whole, and takes its size on the site's disk meanwhile. A gateway that gives up before then answers with an error.
