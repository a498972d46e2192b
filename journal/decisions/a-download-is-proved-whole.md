# A download must be proved whole

**The problem.** An outside test loaded failed or incomplete downloads with exit 0 in a dozen ways, and one replaced 20 confirmed records by one. [The reader](is-an-export-whole.md) accepted whatever showed no known sign of trouble, and each earlier fix had added a sign.
Our own tests hid it: their manifests said `"output": []` beside a folder full of resources, and their logs listed no file.

**The rule.** Each request needs a manifest with all its pages, or a log in which the server's list ends and every needed file arrives. Together they must account for exactly the files that are there. Errors are hardly read at all, since a download that failed lacks the proof.

**How we judged it.** `crates/fhir/tests/hospitals/faults.rs` makes up three nights of a server, and every mix of manifest, log, counts, pages, POST and a second request. It stops each download after every step, and loses, doubles or leaves behind each file. A series that passes must give what the server held.

| reader | of 5,770 failed downloads, those that passed with a wrong stay |
|---|---|
| Look for known signs of trouble, as 0718e156 does | 398 |
| **Demand proof** | 0 |

## Choices within the rule

These were reasoned, and the losers were not built.

| question | chosen | instead of |
|---|---|---|
| What ends a log? | The last page, and as many files as it lists | The event `export_complete`. A client may reach it after a failed page, and miss it over a file of a type that we do not read. |
| A log that just stops | is refused, unless a manifest proves the download | Loading it without the right to replace. A killed client logs no error, and its part of a stay would be trained on as the whole. A log that names no request, time or file is about no export, and is ignored. |
| What is a copy? | A file that begins with the same resource | A file with the same bytes. A copy that was cut short would then stand in for a missing file. |
| A parameter that we do not know | makes the request a part, which stands in for no other. If its value is a time, the export is partial | Refusing it always, which a vendor's `api-version` would do to every night. |
| Deletions that no manifest lists | are taken if the manifest has no `deleted` at all | Refusing them. The format's first version has no place for them. |

## What went wrong first

- A manifest without parameters seemed to ask for everything, so it took the place of the log's earlier request, and an honest folder of two POSTs was refused. The test of honest downloads found that. A manifest that a log explains now displaces nothing.
- That test's twin first took 516 s, because it rewrote each file for every line, and handed files of two lines between threads. It takes 40 s on the same busy machine.
- **We expected the reader to get shorter, and it did not.** It had 766 lines in two files, and has about 1,320 in six, each with one job. The verdict on a log is 15 lines. The rest came from matching files both ways, and from reading paths and filters that used to be ignored.

## What it costs

We compared this code at `opt-level = 1` with a release build from before it, so the figures are upper bounds. They are seconds of processor time to read an export, from three alternating runs on a busy machine.

| | before | after |
|---|---|---|
| one result | 0.03 | 0.03 to 0.04 |
| 300,000 results of 2,000 stays | 2.6 to 3.0 | 2.9 to 3.9 |
| 365 nights of 100 results | 10.2 to 11.4 | 12.2 to 14.6 |

**What cannot be proved.** With a manifest alone and no counts, nothing shows a file that was cut at a line's end, a stale file in the place of a missing one, or a missing page between the first and the last. A folder with neither manifest nor log is taken on trust, as before.
