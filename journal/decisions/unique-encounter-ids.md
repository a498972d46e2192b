# How can a hospital keep one stay from being stored under two patients?

**The problem.** A table's encounter id need only be unique for its patient, so a site [recognises a moved stay only by its values](one-stay-under-two-patients.md). If the source corrected those as it moved the stay, the first copy outlived the patient's erasure without a draft.
No rule can mend that unasked: PhysioNet calls every stay `1`, and other tables use the day of admission. Most hospitals do have unique visit numbers, and can now say so with `unique_encounter_ids`.

**What happens to the second copy.** It is left out and reported, as on the route for whole stays. Moving the stay instead would let an older table move it back, and would delete confirmed records on a guess.

- **A refusal alone leaves the bug.** The stored copy may be the refused patient's, and their erasure would find nobody. So the site enrols that patient and notes the pair in its trail, and their erasure opens a draft of the stored copy.
- **A request with a new id under two patients stores neither,** since the order of rows says nothing.
- **A copy that is stored already, or that was lost, is taken and reported.** Otherwise it could never be corrected, and its alarm could never end.

**Stays from before the declaration.** A stay's key is a hash of its patient and its id, so the keys of two patients cannot be compared.

| option | why not, or why |
|---|---|
| Note a hash of the id alone only while the setting is on | The declaration would not cover the stays that are there, which are the ones at risk. |
| Refuse loads until all earlier stays have been sent again | A source that has dropped its old stays could never declare. |
| **Always note that hash, and try each new id against the patients whose stays lack it** | It is complete at once. It costs about 38 bytes a stay, and time until the old records have been sent again. |

We loaded 1,000 new stays into a site at which 58204880 had stored 30,000 patients, with a debug build on a machine with four times as many busy threads as cores:

| | seconds |
|---|---|
| without the setting | 0.5 |
| with it | 16 and 17 |
| sending the 30,000 again | 9.6 |
| with it, after that | 0.5 |

With the setting, loads also take turns, so that two cannot both find an id free.

**The tests.** The last five in `tests/test_duplicated_stays.py`, and `test_unique_encounter_ids_cover_the_stays_of_an_earlier_release` in `tests/test_earlier_records.py`. The old script remains, as the limit of a hospital that has not declared.
