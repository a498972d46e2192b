# A forked Python client got another patient's risk

**Found by** an outside test of clients.

**How it showed.** A program used one `Client` and then forked, as `multiprocessing` and Gunicorn do. With the site 10 ms away, 8 to 16 of 100 predictions were another worker's. An `erase_list` could return another worker's receipt, and never be sent.

**The cause.** The workers inherited one open connection with its TLS state, so any of them could read and decrypt the next reply.

**The fix.** `python/src/tamsin/connection.py` keeps a session for each process. It tells processes apart by their id and by a count of forks: an id alone can be an ancestor's, as in a new namespace, and a count alone misses a fork from C, as in uWSGI.
A pickled client leaves its connections behind. Before, it could not be pickled at all.

| option | why not |
|---|---|
| Close the inherited session in the child | Another thread may have held the pool's lock at the fork, and the child would hang. It is left alone. |
| A session for each thread too | The pool already gives each request a connection of its own, which a test confirms. A server with a thread for each request would pay a handshake every time. |

**The test** is `tests/test_python_connections.py`. It compares the ports from which parent and child call, so it needs no race, and it failed before the fix.
