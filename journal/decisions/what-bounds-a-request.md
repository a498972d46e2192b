# What bounds the memory and time of a request?

Every guarded route is in a lane (`api/src/routes/mod.rs`), which has a number of places and 96 MiB of room. A request keeps its place and its room until its work has ended and its reply has been read.
A body has 64 MiB at most. Room is a measure for taking turns, and the memory in use is several times as much.
Where memory is short, large requests [wait for each other across lanes](../bugs/sorted_table_kills_site.md#the-largest-request-beside-many-others).

| routes | what bounds them besides |
|---|---|
| `predict`, the CDS hook | One stay of 20,000 hours, and the model's budget for each hour. The hook's JSON has 3 million values in 32 levels at most. |
| `predict/batch`, the candidate's risks | 4 million rows and stays of 20,000 hours. Over a million rows [take turns](../bugs/sorted_table_kills_site.md). They stop between stays when the caller has left. |
| `records`, `stays` | The same rows and stays, and 250,000 records of one patient. Parquet is first tried in a process with bounded memory. |
| `erasures`, `preview` | 50,000 ids, 500,000 linked identifiers if they are reviewed, and a wait of 30 s. |
| `lookup`, `find`, `placements`, `missing`, `write-off`, links and withdrawals | 50,000 ids, with room taken for each, and [64 MiB of names and references](../bugs/references_exhaust_site.md) in a reply. |
| `lists/read` | A million lines of 64 KiB, headings of 256 bytes, and 10,000 faults. |
| the list of erasures | Pages of 1,000. |
| `audit` | Four at a time. Loads wait for one pause of 10 s at most. |

Some replies grow with what the site has stored, and not with what a caller sends. [Exports](../bugs/unread_exports_kill_site.md) and [drafts and certificates](../bugs/drafts_and_certificates_take_no_room.md) were bounded later.

## Two suspicions

**The role `audit` could pause loads without end.** That was true: each challenge handed its pause to the next. Now the loads that have waited go first.
`bounds::a_load_waits_for_one_pause_of_an_auditor_however_often_she_asks` shows it.

**An approved invitation cannot be withdrawn.** That is true, and [the guide](../../docs/guides/hospitals.md) says so. It expires, and a hospital that has joined can be removed. It was left as it is.
