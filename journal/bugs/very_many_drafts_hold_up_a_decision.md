# With 200,000 drafts, each decision took seconds

**Found by.** An outside test of overload.

**How it showed.** One approval took 7.5 s, and listing the drafts 20 s.

**The cause.** After each decision, the site fetched all its waiting links again before it replied, so that the counts in its status were fresh. The leader made those pages of 50,000 on its own thread, also every ten seconds when nobody had asked.

**The fix.** With over 2,000 waiting links, a decision or a link only starts that fetch. The leader has other threads make any page of 512 links or more. A listing asks for its previews and its reasons side by side.

**The test.** [The script](../../tests/known_bugs/fixed/overload/very_many_drafts_hold_up_a_decision.py). On a busy machine, opening, approving and cancelling one of 200,000 each took under 0.1 s.

**What it costs.** With that many drafts, the counts in the status follow a decision by some seconds. `GET /v1/drafts` still waits for a fresh list.

**What is left.** Listing all 200,000 took 12 s there. The route has no pages.
