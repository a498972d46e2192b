# Two approvals at once switch to a model that is not ready

**Who found it.** An independent test of the second fixes for stays and models.

**How it showed.** A switch of model needs three of four hospitals. It is proposed while all are ready, and then one site dies. Two hospitals approve at the same moment, as a script that approves at each does. Both get 200, and the switch is carried out with no force although a site is not ready. One after the other, the second gets 503. Release d5d8d780 never checked at an approval.

**The cause, as its finder read it.** It breaks promise 133, and the rule of docs/guides/change-the-model.md that the last approval gets 503 while a site is not ready. The cause is that `approve` (crates/api/src/routes/proposals.rs) judges from an earlier reading whether it is the last, so neither takes itself for that. It would be right to check readiness at every approval, or where the approval is entered.

**The fix.** Every new approval of a switch checks readiness. A check at the hub would need the approval to say whether it is forced, which changes a signed format.

**Cost.** Every approver of a forced switch needs `--force`.

**The test.** `no_approval_of_a_switch_is_taken_while_a_site_is_not_ready`.
