# The hubs wait for a newcomer that never heard of its admission

**This is open.** Nothing is lost, and no answer is wrong.

**How it showed.** `tamsin-lab simulate --seed 9027238` ends with "the faults are long over, but site-1 has no session". It was one of two failures in 50,000 fresh seeds.

**Cause.** The ledger admits site-3, and every node dies before the newcomer hears so. A hub that has yet to stamp its folder leads next, and so takes the ledger for a copy.
The hubs then [wait for every member](../docs/guarantees.md), and site-3 is one. It cannot start until its application is answered, and a leader that waits answers none.

Each site says whom the hubs wait for, and names the way out: `tamsin recover --without site-3`. The simulator's operator takes that way only after a real rollback, and this seed has none.
So the wait is the product's documented one, and that it never ends is the model's fault. With an operator who consents, and an oracle that allows the halt that follows, the seed passes.

**Why it is not fixed.** That change to the model weakens the check that no recovery begins without a rollback. It should allow only a halt to which an operator consented, and needs a second reader.
The product could instead answer a member's repeated application while it waits. But the ledger in doubt may have lost that member's removal, so this is not plainly safe, and it was not tried.

**Test.** `a_newcomer_that_never_heard_of_its_admission_*` in the simulator is expected to fail. It replays the seed, so a change to the order of events can also turn it red.

**Meanwhile.** Run `tamsin recover --without` the newcomer, and then have it run `tamsin join` again.
