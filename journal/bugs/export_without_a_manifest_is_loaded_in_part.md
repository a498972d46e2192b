# An export without a manifest can be loaded in part

**Who found it.** A review of the limits that d5d8d780 admitted.

**How it showed.** One of two files of Observations was lost in copying, and so was the manifest. The load exited with 0.

**The cause.** What is left is, byte for byte, the whole export of a server that has fewer results. No reader can tell the two apart.

**What was tried.** We built the refusal of every export that has neither a manifest nor a log, unless `--fhir-partial` vouches for it. Of 43 independent scripts that load FHIR as the guide of d5d8d780 says, 25 then failed, and two without it.
So it would stop most honest jobs, and public data sets too. Their operators would put `--fhir-partial` into the job, and that would also silence the gaps that can be seen. We did not keep it. **The bug is open.**

**The test.** [Its script](../../tests/known_bugs/inputs/export_without_a_manifest_is_loaded_in_part.py) is an expected failure.
