# An erasure was complete without a newcomer that held the patient

**How it showed.** A hospital joined and loaded a patient while the founders were down. The hub was restored from a backup while the newcomer was down.
An erasure of that patient was `complete` with `not_found`, and its certificate passed `verify --strict`.

**The cause.** Only the ledger and the newcomer knew of the admission, so nothing told the restored hub to wait for it.

**The fix.** Nobody is admitted while no member is connected. And a newcomer gets 503 for loads, requests and links until another member has its admission on disk
(`unwitnessed` in `hub/leader/copies.rs`). A restored hub waits for that member, and learns of the newcomer from it.

**The test.** `a_newcomer_confirms_nothing_until_a_member_has_saved_its_admission` in `protocol/tests/leader/copies.rs`.

**The cost.** `tamsin join` needs one other hospital's site to be running, and so does a newcomer until it has loaded its first patient.

**What failed.** At first the hub held back its answer to `tamsin join` until a member had saved the admission. In the simulator's seed 2648 the ledger was lost during that wait.
The recovered ledger had a member that had never been told its number, and whose approval a new invitation needed.
