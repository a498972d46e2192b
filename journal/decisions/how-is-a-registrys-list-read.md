# How is a registry's list read without erasing a stranger?

**The problem.** A list with the columns `Facility,patient_id,Surname` erased three strangers. The console took `patient_id` and ignored
`Facility`, so another hospital's numbers were read as this one's, and the review said "1 hospital" without naming it. `tamsin erase --file`
had a reader of its own, which took each whole line for an id, erased nobody and exited with 0.

## One reader, at the site

Only the site knows the hospitals' names, the systems and their forms, and both clients can reach it. So both send the file's bytes to
`POST /v1/lists/read`, and their own readers are gone. The price is that a registry's surnames now reach the site's memory. They are never
stored or logged.

## Which columns may be passed over?

| rule | what goes wrong |
|---|---|
| Use the headings that we know, and ignore the rest | The same accident with `Trust`, `Org` or `Standort`. |
| Also look for hospitals' names in the cells | A registry has its own codes for hospitals, such as `RX1`. |
| Refuse every other column | The officer edits the file in a spreadsheet, which drops leading zeros. |
| **Pass over a short list of harmless headings, and refuse any other until the officer says to ignore it** | One more click for a column such as `Ward`. |

At first we shared only the headings with `tamsin link`, whose reader groups lines into people and skips placeholders, where an erasure
must not skip anyone. That was a mistake; see "An index is a list too".

We meant to use the `csv` crate, as `tamsin link` then did. It accepts a quotation mark that is never closed, so one `"Bob` among the surnames
would swallow the rows below it and leave those patients in place. The reader takes one line at a time instead, which also lets it report
every bad row. It therefore refuses a cell with a line break in it.

## Where ids are shared

Our first idea was that `Facility` always gives the system. In a federation with one numbering, `site-2,101200` would then be
`site-2|101200`, which nobody holds, and the patient would stay. There the column only says where the patient was treated, unless that
hospital also uses numbers of its own. Then the row is refused.

## A first line

A lone first cell that is no known heading may be `Patientennummer` or an id. It is refused if it reads like a title while the others read
like numbers. A list whose ids have no digits at all gives no such sign, and its unknown heading shows in the review as not found.

## An index is a list too

A wrong link erases a stranger as surely as a wrong list, only later. A reviewer took the list's accidents to `tamsin link`, and each happened again:

| the index | what happened |
|---|---|
| `1.00000E+11` as an enterprise id, or `4.85777E+11` or `#REF!` on two people's lines | Strangers became one person. Lines were kept apart only if they had enterprise ids. |
| `EMPI,Source,Hospital,MRN` | `Hospital` was ignored, and a stranger was linked. |
| One `"Bob` among the names | The rows below it were lost, and the command exited with 0. |
| `Facility`, where ids are shared | Numbers were linked under `site-N`, where nobody held them. |

The cause was one: a second reader, which had none of the first one's rules. It is deleted. `list/index` adds only the three shapes, the grouping
and the skipping of placeholders to the same text, columns, names and values. It runs in the command and not behind a route, because an index may
be far larger than a request, and a token that may only load may link. The names and forms come from routes that any token may call.

Where ids are shared, an index's heading `site-2`, or `--system STMARY=site-2`, might have been read like `Facility`. But then `shared,site-2` would
link a hospital's own number as somebody's shared one. Such a name means the hospital's own system, and is refused while that is unused.

The same review found three more faults:

- **A second hospital's name, halfway down a list,** was read as an id, and the numbers below as the first hospital's. A name is now never an id.
  Since a registry may spell a hospital in its own way, a line of mere words above numbers is refused too. A heading that has digits and that the
  federation does not know, such as `RX1`, cannot be told from an id, and shows in the review as not found.
- **A bare `1` after `site-1|1`** was dropped as a repeat before the command looked for bare ids. The reply now says whether the file had any, and
  the check is in the one function that gathers ids, so `tamsin missing` has it too.
- **A search for an 8-digit number** showed "Erased" for a stranger's request whose id began with it. Demanding more digits would only make that rarer.
  The reply now says how each erasure matched, a request's id is tried last, and the console shows no status for it if the text could be a patient's id
  and is all digits, or shorter than the 12 that the console shows.

## A heading with two meanings

A later reader found four cases in which the reader chose one of two meanings without a word. Each is now refused.

| the file | what happened | the rule now |
|---|---|---|
| `Facility,Facility #`, with the second ignored | Both were ignored, and a stranger was erased. | A name to ignore must fit one column. Headings that are alike are quoted with their numbers. Comparing punctuation would not have told two `Facility` columns apart. |
| A list headed `mrn`, which is also a declared system | The ids were read as the asking hospital's own. | Refused, unless each row gives its `system`. Letting the system win would turn the accident on those who meant their own numbers. |
| An index's `eid`, which is also a declared system | The column was not linked, so an erasure missed a hospital. | `--system` links it, and `--ignore-system` keeps it as enterprise ids. |
| `John Smith`, `UNMATCHED` or `-1` as an enterprise id | Strangers became one person. | A line that is a whole person is never joined to another. With a line for each identifier, words and negative numbers are refused. A mark such as `12345` cannot be told from an id there. |

## A name with two meanings

A recovery can give `site-4` to two hospitals. The reader used to forget such a name, which made the title `site-4` look like a patient's id, and made a name
that both hospitals have look unique. It now keeps every meaning, and refuses the name. Any `site-N` or URI where an id should stand is refused too. An unknown
title that is shaped like the ids below it, such as `RJ122`, is still read as an id. We did not take every hyphenated word for a title, since that would refuse lists of UUIDs.
