# A copy of a PhysioNet file outlived its patient's erasure

**How it showed.** A later independent test of the clients and connectors found it. `p000101(1).psv` and `p000101 - Kopie.psv` were loaded as patients of their own.

**Cause.** Only some English endings were known.

**Fix.** A name with a space, or with the word `conflict`, is refused. So is another file's name with an ending in brackets, or with any ending if the bytes are the same.

**What else was weighed.** Refusing all brackets was tried, and failed the test for Hong Kong's numbers, such as `A123456(7)`.

**Cost.** A patient whose id has a space must be loaded from a table.

**Tests.** `test_a_copy_of_a_patients_file_is_no_other_patient` in `tests/test_whose_stays.py`.
