# A lost ledger stops a large federation for long

**Found by.** [A run of 400 hospitals](../measurements/where-the-storms-stand.md#a-lost-ledger) with 60M identifiers and 5.7M erasures.

**How it showed.** Neither predictions nor requests were back after 8 minutes, when the run was given up.

**The causes.** The halt waited for a checksum of every patient, which are most of the ledger's bytes. After the halt, the leader would have listed every roster for its site again. And it judged each returned erasure several times on one thread.

**This is only partly fixed.** A later run of that size was still halted after 510 s.

**What we changed.** Checksums follow the halt, a site expects the roster that it has given back, and returned erasures are judged side by side. [The decision](../decisions/what-a-halt-must-wait-for.md) has the reasons, the figures, the cost and what is left.

**The tests.** `due_seals` in `hub-rules/tests/leader`. The simulator's tight scenarios put off any two checksums, and must do so.
