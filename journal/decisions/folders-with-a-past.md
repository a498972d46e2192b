# How can a test know that an untidy folder has opened whole?

**The problem.** Our folders of earlier releases each had one event in their past, and the tests expected values that we had written down. Independent tests found bugs of upgrades with untidier ones.

| option | why it was or was not chosen |
|---|---|
| Build the earlier releases in CI. | That adds three builds to every run. |
| Keep folders, and write down what each should answer. | We would repeat our own misreading of a release. |
| **Keep folders, with what their own release answered when it went on from them.** | Chosen. `tests/eventful_past.py` writes them, and the test takes the same steps with this release. |

There is one for each of 9c4fe45, 6881317d and d5d8d780 with each of `ridge`, `mlp` and a Python learner, 2 MB in all. Most of that is checkpoints.
Each has a removed hospital, its successor, a recovered ledger, lost and written-off records, a late holder, an open erasure and three drafts. Those of d5d8d780 also have an erased stay.
The test compares statuses, drafts, certificates' summaries, replies to loads and risks. It verifies the old certificates and the new, audits each member, and then loses the ledger.

**Where the old answer is not the right one.** The test applies the changes that the changelog announces. The risks for 9c4fe45 are those that 6881317d gives on its folder. The `mlp` of d5d8d780 was wrong, so there only the audit judges the members.
A model pins its libraries' versions, so the Python learner is given versions that never change, and trains by counting.

**What it found.** [A restart undid a write-off](../bugs/write_off_is_undone_by_a_restart.md). A successor that had been through a recovery under d5d8d780 also refuses loads from the upgrade on, until its operator vouches for the former key. The changelog had not said that of past recoveries.
