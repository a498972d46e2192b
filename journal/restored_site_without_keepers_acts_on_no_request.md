# A restored site without keepers acts on no request

This bug is open, and has [a script](../tests/known_bugs/ledger/restored_site_without_keepers_acts_on_no_request.py).

**Found by.** An independent reading of the promises, where it stood as an exception to promise 73.

**How it shows.** Two of three hospitals are down. The third sends a link and a request, and is then restored. Its next request gets 503, and is not carried out either. That did not happen when the link had been confirmed a moment before the others went down.

**The cause.** A restored site [first compares its trail with the ledger](withdrawal_that_the_trail_remembers_is_dropped.md), and the answers to that wait for the keepers.

**What was weighed.** Skipping the comparison could erase a stranger. A request needs only that the lost withdrawals are in the ledger, and not that they are saved, so a fix would send those first and go on without their replies. We have not built that.
