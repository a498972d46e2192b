# Is a FHIR export whole?

**Problem.** A load never read the manifest, and counted the server's errors as an unused type of resource. A download that had lost a file of Observations loaded with exit 0, and its stays were trained on as whole ones.
Meanwhile a whole download was refused for the client's own `log.ndjson`, or for being packed.

**Files are counted, and not looked for.** Matching the manifest's URLs with file names would refuse nearly every real download: clients write `1.Observation.ndjson` or `Observation.000.ndjson.gz`, whatever the URL was.
So for each type that Tamsin reads, the files and the resources are counted against the manifest. `count` is optional, so neither number suffices alone. Fewer files pass only if exact counts show that they were joined.
SMART's clients may keep no manifest, but their log names each download that began and each that finished, so it is checked too. With neither, a missing file cannot be noticed, and we do not refuse such a folder, since MIMIC and Synthea are published so.

**Refuse, or load and exit with 4?** Loading would train on the partial stays, and the whole export would then need `--fhir-replace` to correct them. So nothing is loaded, and `--fhir-partial` is for an operator who has read the errors.

**Which OperationOutcomes are losses?** Cards had taken each for one, and Epic sends one with most searches. Severity cannot decide: in published replies, its standing notice (4119) and its word that it has withheld a kind of data (59204) are both warnings.
Nor can the type of issue, since the notice's is `processing`, which could mean anything. So an issue is a loss unless it is known to be harmless, by one rule for cards and loads. We have seen only published examples, and no live server.
