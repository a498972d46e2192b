# How does a letter to a patient stay true?

A patient who asked to be erased got, at best, a printed certificate: two pages of hashes. A privacy office needs a plain letter, and that letter must never say more than is proved.

| option | why not, or why |
|---|---|
| A template for each outcome | A stay, a draft, an addendum, a recovery and an unsure hospital can come in any mix, so it would need dozens. |
| A letter only for complete requests | A slow model or an absent hospital can take longer than an office wants to keep a patient waiting. |
| **One sentence for each fact** | Chosen. Any mix of true sentences is true, and only the title sums up. It says "not finished" while a draft, a linked id or an addendum is open. |

The hospitals that the letter names are those of a certificate that the site has just checked. It says "we found no records", and never "you have none".
Its date for the request is the day on which that was *entered*, since Tamsin does not know when the patient first asked.

## One route with both forms

The letter comes from the dropped version 448a45db, whose route answered with HTML or plain text. Both tests of the port failed at once, because the clients have since learned to take any page that they did not expect for a gateway's.
We did not add an exception to three clients. The route gives JSON with both forms, so a gateway's sign-in page can never be printed as a letter.

## The page on the law

[It](../../docs/gdpr-and-hipaa.md) was written without a lawyer, and says so. It too comes from 448a45db, for which we read excerpts of Article 17 and of 45 CFR 164.526, and checked the other numbers of HIPAA only against secondary sources or not at all.
Articles 12, 18 and 19 and Recital 26 are cited from memory.
