# An attack on the last small fixes

A reader who had not written them had a quarter of an hour for the fixes that the other attacks led to.

## What broke

- [`tamsin missing` blamed a ledger that was never lost](../bugs/missing_blames_the_ledger.md). It is fixed.
- A site [forgets a loss of unknown extent](../bugs/records_lost_with_the_ledger_are_not_missed.md) when it loses its disk again. That is fixed.

## What held

- A site was killed after the first step of a list of 30,000. The same list, sent again, gave 30,000 erasures, all complete.
- With one of three hubs and one site down, the other hubs were restarted four times, singly and together. An erasure was fenced each time, after 8 to 9 s with leases of 5 s. The last completed when the site returned.

These were only read, and nothing was found: the review of a list that is sent in steps, witnesses among newcomers, damaged copies, fresh withdrawals, a leader's least term,
a certificate's first fence, unreadable frames, private addresses and unmarked workers.

## Suspected, and not reproduced

A leader takes in the warning of an unchecked quorum only once no write is in flight. An erasure that it put into that write could still be accepted on the ledger as it knew it.

## The changed tests

`scripts/promises` now writes off all if a site calls every patient missing, and still says so after the resend. It wrote off the same patients by name before, and the judge is unchanged:
`records_missing` at a site that lost no disk still breaks a promise. Neither form notices a flag that stands without need after a lost disk.
The expected failure about an empty site became a passing test with more checks, and a new one shows the case of a backup.
