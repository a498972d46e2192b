# The Python client gave up when a connection broke

**How it showed.** An independent test of the clients and connectors found it. A site was killed during an upload. The client raised `SSLError` at once, although it had a minute of patience.

**Cause.** Every `SSLError` was taken for a certificate's fault, and a reply that broke off or timed out was not tried again.

**Fix.** A connection that ends early, a reply that breaks off and a timeout are all tried again, and end in `Unavailable`.

**Cost.** A timeout raises `Unavailable`, and no longer `requests.ReadTimeout`.

**Tests.** `test_the_python_client_tries_again_if_a_connection_breaks` in `tests/test_whole_calls.py`. It fails on the last release.
