# Letting a hospital in, when hubs may neither vouch for it nor hold the pseudonym key

*How newcomers and removals outlive a lost ledger has changed, and the simulator now has both: see [a recovery that forgets nobody](a-recovery-that-forgets-nobody.md).*

*One inviter's signature is no longer enough: see [approvals](approvals.md).*

**The problem.** A newcomer makes its own keys. It needs the pseudonym key, which only sites have. Sites only dial out, so it
cannot call its inviter. And an auditor with yesterday's `trust.json` must be able to check its signatures.

| option | verdict |
|---|---|
| The newcomer sends its public key, and the inviter signs it | Sound, but two exchanges between people instead of one. |
| A password that the hub checks | The hub could invent sites, and those could countersign its history. |
| A one-time key pair signed by the inviter, with the pseudonym key in the file | One exchange. But the file stays in a mailbox for years, and the pseudonym key never changes. |
| **The same, with the pseudonym key masked in the ledger and only the mask in the file** | A used file is worthless, and so is the hub's copy. It takes both. |

Only the last was built (056d227, 6ee1c1c, 7401cd9). The inviter signs a one-time key, the *ticket*. The ticket signs the
newcomer's key, and certificates carry both signatures. The hub's whole part is to let each ticket be used once. Asking again with the same key gives the same number,
and `join` saves its key before it asks, so a lost reply does not burn the invitation.

Expiry is by the hub's wall clock, the one decision that is. A monotonic clock does not last for days across restarts.

**What we got wrong.**

- *The ledger was the only record of a newcomer.* After a lone hub was wiped, the founders recovered without it, and
  `tamsin recover` said that the ledger was whole. Erasures would then have completed while the newcomer still held
  the patient. We first meant to write this down as a limit, until we saw that wiping a hub is a supported case. Since
  4de9a0f every site keeps the admissions and removals, and puts them back before it vouches. With that one call taken out,
  the test gets exactly the false "whole". The simulator has no newcomers, so this rests on that one test.
- *A site could remove itself.* Schemathesis found out by doing it, seconds into its first run, after which eleven routes
  gave an undocumented 422. The route now refuses, and a removed site answers 403 (0040f78).

**Left open.** Any one hospital can invite or remove any other. A vote would be safer, and would need a rule for hospitals that are
down. An invitation cannot be withdrawn. An erasure that waits for a hospital that is gone for good stays open for good.
