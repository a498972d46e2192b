# Whose result is it?

**The problem.** The ward of 448a45db gave a wrong answer. An A47 corrected a septic patient's number. A stranger's results then came under the old number, from another bed and visit,
and took her risk from 0.19 to 0.019 with no warning. The id alone decided whose a result was, and a retired id named its former bearer until an admission with another date of birth took it over.
That exception was itself the mend of an earlier report, and it missed a stranger who has results and no admission, or no date of birth.

| option | verdict |
|---|---|
| More exceptions that hand a retired id over | Each fits one report. And once the id is handed over, the first patient's monitor, which nobody has retyped, feeds the stranger. |
| Refuse every retired id | Safe, but monitors and open orders do go on under the old number, so the patient would lose her vital signs. |
| Check the visit as each message arrives, and drop what disagrees | Results overtake transfers, since they come on another connection. Those would be lost for good. |
| **Keep the message, and judge it whenever the file is read** | Chosen. The outcome does not depend on which of the two came first. |

**The rule** has two strengths (`crates/ward/src/registration.rs`). Under a present id, nothing in the message may disagree with the stay. Under a retired id, something must agree: the visit number, or else the bed at that time.
So two patients can share one id, and each gets their own messages. The record that handed an id over is gone.

Demanding a visit number of every result would be simpler still. Many laboratories send no PV1 at all, so that was not done. A mistyped id on a message that has no visit, bed or date of birth cannot be noticed.

**The cost.** A laboratory with visit numbers of its own used to be accepted, and now has every result left out. It gets an error that names PV1-19, and the bed shows a warning, so this is seen on the first day.

**Found on the way.**

- A stranger's result taught the patient the stranger's other ids, such as a national number, so that later results followed. A result that is left out now teaches nothing.
- A repeated A47 must be recognised by its digest even after its survivor has been merged again. Otherwise it renames whoever has the old number now.
- The fault needs no merge. Results of an outpatient visit, or of a second admission under a mistyped id, joined the stay too.
