# A site waited for ever beside a free Ray node

**Found by.** An independent test of Ray and the workers.

**How it showed.** One node was paused for a while, and then the other died. The site never trained again, and showed no trouble.

**Cause.** The nodes to avoid were fixed when a place was asked for. The wait's timeout never ran either, because a dead worker that a paused run still held counted as one to wait behind.

**Fix.** A place is asked for anew once a node that it avoids may be used again. A worker counts only for 15 seconds after it was last heard, since by then it is lost or has ended itself.

**What else was weighed.** Asking anew on every change of the nodes would also end starts that are going well.

**Cost.** A worker that Ray is just starting is started again when another node comes back into use.

**Test.** `a_place_is_asked_for_again_once_an_avoided_node_is_the_only_one_left` and `a_worker_that_is_held_but_no_longer_heard_does_not_count`.
