# A cleared stranger was erased once the patient's chart was emptied

**Who found it.** An outside test of persons, on release 0718e156.

**How it showed.** Bob had Anna's number by mistake, and an officer cancelled his draft when she was erased. Her hospital then took the number off her chart. A registry's request for the number erased Bob.

**The cause.** Only the charts that had a number now were compared. Without hers, Bob was the only carrier, and the cancellation between the two was never read.

**The fix.** A chart that has lost a number goes on counting against the others, unless its hospital gave it another number of that system before any erasure.

**The test.** `small_histories` in `crates/hub-rules`, first with the steps: both charts get her number, hers is emptied, and the number is requested.

**What it costs.** If a typing error is mended by deleting the number, and not by giving the right one, the owner's request needs an officer.
