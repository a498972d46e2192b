# Loads whose senders had hung up blocked erasures

A client sent 1,500 slow loads, 32 at a time, and hung up on each. They all went on, and took every thread that reads a long list of erasures, so that such a list was not accepted.

**Cause.** A request gave back its place in the lane when its handler was dropped, although its work went on.

**Fix.** The place and the memory of a request are one value, `Room`. Whatever work a handler starts in `pools` holds it, and so does a large reply until it has been read.

**Test.** `bounds::loads_whose_senders_have_hung_up_keep_their_places`.

**Cost.** A client that gives up on many slow loads now gets 503 for further ones until those have ended.
