# Linked files hid their manifest from a replacement

**Found by.** An independent test of the fixes to FHIR series, at 10bef0c2.

**How it showed.** A named file of an old export was a symbolic link, and removed a newer record under `--fhir-replace`.

**The cause.** [The search for an unread manifest](named_files_still_hide_their_manifest.md) looked only around the link's target.

**The fix.** It looks around the link too.

**The test.** [Its script](../../tests/known_bugs/fixed/linked_files_hide_their_manifest_from_a_replacement.py), which failed without the fix.
