# A silent hospital is no pass

**The problem.** A certificate proves that a hospital did not hold the patient by a roster that it has signed since the erasure. For a hospital that does not answer, the hub shows an older one, and [can hide a holder in that way](../bugs/verify_passes_a_certificate_that_may_lack_a_holder.md).
[The first decision](certificates-and-the-roll-call.md) let such a certificate pass, so that a bystander's outage would fail nothing. But exit code 0 then said more than the file proves.

The options were argued, and only the chosen one was built.

| option | verdict |
|---|---|
| Make `--strict` the default | Every certificate of an erasure that a recovery overtook would fail for good, and so would all of a federation in which a hospital has closed. |
| Issue no certificate while a hospital is silent | One outage would withhold every certificate. |
| **Exit with 4 while any member was silent** | Built. That code already means "valid, but not the whole story", and fetching the certificate again ends it. |

A removed hospital may never answer again, so its silence is only named. The verifier learns of the removal from the hospitals' signed decision in the certificate, so a hub cannot claim it.
