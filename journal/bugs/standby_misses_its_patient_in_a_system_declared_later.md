# A standby missed its patient in a system that was declared later

**Found by.** An independent test of the fixes to travelling members and learners.

**How it showed.** A standby was installed from ids such as `study|123`. Another hospital then declared that system, loaded the file and erased one of its patients. The standby still answered. Release d5d8d780 has this fault too.

**Cause.** The check dropped ids of unknown systems, so the standby had no pseudonym to ask the ledger about.

**Fix.** The installation is refused until the system is declared.

**What else was weighed.** The site could make the pseudonyms as if the system existed. That misses a name which is later declared as another name for an existing system.

**Cost.** A hospital whose public ids have a `|` must declare the system, or replace that character.

**Test.** `a_standby_is_refused_until_the_system_of_its_ids_is_declared`.
