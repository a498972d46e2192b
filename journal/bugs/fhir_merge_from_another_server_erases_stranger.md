# A merge from another server erased a stranger

**How it showed.** A Patient that `replaces` `https://other.example/Patient/7` was linked to this server's Patient/7, who was then erased with her.

**Cause.** Only the id of a merge's reference was read, and its server was dropped.

**Fix.** A reference with an address is this server's only if the address is `--fhir-id-system`, or a declared name for it. Any other refuses the export, until `--system ADDRESS=SYSTEM` says which system has that server's ids.
A declared address is not enough, since two hospitals may both call their server by one internal name.

**Test.** `fhir::a_merge_from_another_server_joins_nobody_here` in the federation tests.

**Cost.** A server that writes absolute references under another address than `--fhir-id-system` needs the flag. Links that earlier imports made are not withdrawn by the fix.
