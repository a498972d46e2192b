# A linked folder hides its manifest from a replacement

**Fixed since** by [having each stay remember its exports](../decisions/a-stay-remembers-its-exports.md). What follows is the earlier record.

**Found by.** An independent test of the last fixes, at ae2e57ef.

**How it showed.** An old export was named by a linked folder below its manifest, and removed a newer record under `--fhir-replace`.

**The cause.** [The search](linked_files_hide_their_manifest_from_a_replacement.md) looks around a link only if the path's last part is one.

**What was weighed.** Searching around every path as it was named could refuse honest paths with `..`, and would miss chains of links. It has not been tried.

**The test.** [Its script](../../tests/known_bugs/fixed/linked_folder_hides_its_manifest_from_a_replacement.py) was an expected failure until the fix.
