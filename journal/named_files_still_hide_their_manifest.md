# Named files still hid their manifest

**Found by** an independent test of series of FHIR exports.

**How it showed.** An older export removed newer hours under `--fhir-replace`, if its files were named one by one and it had a further file, a second manifest or only a log.

**The cause.** A manifest was read only if it was the one file that had not been named.

**The fix.** Named files are one export with all the manifests and logs beside them. If those are of several exports, the files stay apart, the command says that it cannot check them, and `--fhir-replace` is refused.

**The cost.** Leaving out a file of a type that Tamsin reads now needs `--fhir-partial`.

**The test.** `test_named_files_have_the_time_of_their_log_or_of_several_manifests` in `tests/test_fhir_series.py`, which was seen to fail.
