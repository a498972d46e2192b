# Which codes and units are the model's?

**Problem.** The mapping had 38 LOINC codes. A card treated any other like body weight, so an oral temperature of 39.7 or an arterial lactate of 6.5 was left out with no warning. One `mEq/L` refused a whole export, and a hospital's own codes could not be mapped at all.

## Codes

| option | why, or why not |
|---|---|
| Add the codes that were reported | The next code is dropped in the same way. |
| Warn of every unlisted code | Every chart has sodium and weight, so every card would warn. |
| Guess from the unit or the display text | `mmol/L` and "creatinine" fit urine too, and the text may be absent. |
| **Read the plain equivalents, and warn of every other term for the same component** | Chosen. |

We searched the table of LOINC 2.83, in a copy with 63,416 of its terms, by component and specimen. The mapping now reads 240 codes, each compared with that table, and `related-codes.toml` has 1,053 that warn, of which 525 are timed tests of glucose.
Two retired codes that servers still send, 2710-2 and 55284-4, were added to those from public examples. A model chose all of these, and no clinician has checked them. The choices that one might dispute:

- Total carbon dioxide in serum is read as bicarbonate. Venous pH and base excess are read, since the old mapping already read those of unspecified blood.
- Carbon dioxide and saturation in unspecified blood only warn, since the columns are arterial and a venous saturation is far lower. Plainly venous ones are other measurements, and are only listed.
- A base deficit only warns, since we could not be sure of its sign.

Corrected calcium comes with every chemistry panel, and would have made every card doubtful. So a related code does not warn if its measurement has a reading of the same time.
The related codes are not in the file that hospitals copy, and include all that the shipped mapping reads. Otherwise a hospital with an older copy would have kept the bug.
Our first version still had a hole. Some servers put the code 8716-3, "vital signs", beside their own code on each result, and that passed for a LOINC code that the model does not take. Such headings now count as no code.

## Units

A UCUM parser would not have helped, since the trouble is text that is not UCUM: `K/uL`, `x10E9/L`, `bpm`. Listing each spelling under each measurement would not reach a hospital's older copy.
So both the mapping's units and the result's are reduced to one spelling, part by part. Case is ignored, which is safe only within one measurement, and where two of a measurement's units then collide, only the exact text matches.
UCUM says that an annotation in braces means nothing. Dropping it would read `{K}/uL` a thousand times too low, so it is kept as a word.

An unknown unit still refuses a load, since it is usually all of a measurement's values, and the refusal now lists every such unit. A value without a unit or a time of day is valid FHIR, so it is counted and left out.
