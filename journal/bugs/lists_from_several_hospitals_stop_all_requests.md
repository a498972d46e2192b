# Lists from several hospitals stop all requests

**Found by.** An outside test of large loads and floods.

**How it showed.** Six hospitals each sent two lists of 50,000 at once, and sent them again after each 503. For as long as they went on, hardly any list or single request was accepted anywhere. One after another, the same lists each took seconds.

**The cause,** as read from the code. A site gives a call up after 8 s, but does not tell the leader. The leader keeps up to 16 MiB of each site's calls with no deadline (`crates/hub-rules/src/session.rs`), and carries them out for nobody. Each new try joins the end of that queue, so it too has been given up when its turn comes.

**It is open.** No fix has been tried. The leader should drop calls that were given up, or refuse a list at once if it cannot take it in time. Short calls should pass long ones.

**The test.** [Its script](../../tests/known_bugs/overload/lists_from_several_hospitals_stop_all_requests.py) is an expected failure, which runs only [on demand](../../tests/known_bugs/README.md).
