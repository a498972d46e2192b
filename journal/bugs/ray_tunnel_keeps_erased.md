# A Ray node's tunnel kept erased patients

**How it showed.** With no fault, the inputs of erased patients were still in the memory of the tunnel on a Ray node, five runs after `complete`.

**Cause.** The tunnel decrypted every record, and served one run after another. Freed memory is not cleared.

**Fix.** The tunnel forks a carrier for each run, and itself never reads a record. After `forget` the site connects anew. The next carrier answers only once the last has ended, so that handshake is the site's proof.
Ending the whole worker after each run would have been simpler, but costs seconds of imports for each.

**Test.** `test_the_process_that_carried_a_run_has_ended_before_the_next_is_answered` in `tests/test_tunnel.py`.

**Cost.** A fork and a TLS handshake for each run. The site and its Ray nodes must be of one release.
