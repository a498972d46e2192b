# A corrected index left its wrong match in force, in silence

**Who found it.** An outside test of persons, on release 0718e156.

**How it showed.** One week's index joined Anna and Bob, and the next listed them apart. `tamsin link` exited with 0, and Anna's request erased Bob.

**The cause.** Links are only ever added, and nothing compared the file's people with the ledger's.

**The fix.** The reply names the person of each row that other links widen. The command reports the lines that are one person, and exits with 4. A person's name changes with its links, so after a file of several requests it sends those rows once more. It withdraws nothing by itself, since another index or a merge may be the one that is right.

**The test.** `test_an_index_names_the_people_whom_earlier_links_join` in `tests/test_strangers.py`.
