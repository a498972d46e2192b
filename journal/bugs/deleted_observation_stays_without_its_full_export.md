# A deleted Observation stays if its full export is not named

**Who found it.** A review of the limits that d5d8d780 admitted.

**How it showed.** An increment that deleted one Observation was loaded alone. The reading stayed in the model, and d5d8d780 exited with 0.

**The cause.** A deletion names only the Observation's id, and a site keeps one value for each hour and column, with no ids.

**What is fixed.** The command exits with 4, and says that nothing was removed and which exports to name. So no such deletion is ever confirmed.

**Why the rest has no fix.** It was proposed to keep a keyed hash of each id in the patient's frame. That would find the cell, but not its right value: the hour's earlier reading must take the deleted one's place, and the site never had that.
Two servers that differ only in the earlier reading give a site the same bytes, and need different records afterwards. So the hashes would confirm a wrong record where the command now fails. Only keeping every Observation would do, and the full export is that copy.
This is argued, and nothing was built. **The bug is open.**

**The test.** [Its script](../../tests/known_bugs/inputs/deleted_observation_stays_without_its_full_export.py) is an expected failure.
