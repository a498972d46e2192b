# Further columns

**The problem.** A record had the 39 measurements of the PhysioNet challenge, and a clinician's first question is where the coma score goes.

| option | why not, or why |
|---|---|
| each row has a list of named values | Rows stop being plain 164-byte values, which parsing, hashing and the features all rest on. Names would be stored millions of times. |
| spare places in the row, named by the model spec | A stored value would mean whatever the present model calls its place. An abandoned candidate, or a ledger that was rolled back, could turn a coma score into a dose. |
| **spare places, named in the founding terms** | The names are in `trust.json`, and so in the federation's own name: no two sites can differ, and a newcomer gets them with its invitation. |

Only the last was built. Its price is that the list never changes, and that every row has 16 spare places: 228 bytes in memory, and two more on disk. A features file
repeats the list, since a learner is a function of the model spec alone, and a site builds no learner whose list is not the start of its own.

**The trap.** The sandbox that tries a Parquet body stops at the first unknown column. Left as it was, it would have passed any bomb that had a declared one.
