# What is no id, and who decides?

**The problem.** Lists refused `412345.0`, but a load stored it, and those records outlived the erasure of 412345. An index skipped `NULL`, but linked strangers through `\N` and `NaN`.
There were three checks in three crates, and `POST /v1/links` had none.

| option | what goes wrong |
|---|---|
| Mend the id, so that `412345.0` is stored as `412345` | `1.23E+11` cannot be mended, and a float has already lost any leading zeros. A mended id may be a stranger's. |
| Refuse in `PatientId::new` | Records that are already stored under such an id could never be erased. |
| Apply the list's check everywhere | It refuses `0`, which is the first patient of any table that was numbered from zero, and `#4711`. |
| **One function, `NotAnId::of`, that says which kind of fault a value has** | Each door still has to say what it does with each kind. |

Tables, lists and links refuse. An index skips the kinds that mean "no number is known", and refuses those that have damaged a real number. A filler such as `0` or `999999999` may be
a chart's own id, but never a number that joins charts. An erasure takes any of them if the ledger knows the id, as it already did for ids with outer spaces. Otherwise it is refused,
because it would complete as `not_found` while the patient is held under the real number. A link is refused even if the id is known, since `\N` is known precisely where it has done harm.

**What we left as ids.** `12E45` and `3e05` may be hexadecimal. `12.345.678`, `123.000` and `756.1234.5678.00` are how some countries write their numbers. Three `X` occur in Italian tax codes,
so a mask takes four, and no other letters. A declared form can refuse any of these where a hospital knows better.

**What it does not do.** An erasure of 412345 does not look for `412345.0`. That would add look-ups to every erasure for ever, so the changelog asks those who loaded such ids to erase them as written.
