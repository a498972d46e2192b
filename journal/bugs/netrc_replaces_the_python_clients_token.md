# A `.netrc` file replaced the Python client's token

**Who found it.** A test of the clients and connectors, on 84abcf5a. It left this as a lead.

**How it showed.** With a `default` entry in that file, every call got 401, and the site was sent that entry's password.

**The cause.** `requests` reads the file whenever it has no `auth`, and overwrites the header.

**The fix.** The client sets an `auth` that leaves the request alone.

**The test.** `test_a_netrc_file_does_not_replace_the_token` in `tests/test_whole_calls.py`. It failed before the fix.
