# A long list's reference kept an id, and the list was erased in part

**Who found it.** An independent test of the clients at 06b20d1d.

**How it showed.** `tamsin erase --file` was given 50,010 patients and a reference that quoted the last. It erased 50,000 before it was refused, and the audit trail kept the id.

**The cause.** The site checks a reference only against the ids of one request, and the command sent the first part before the others were checked.

**The fix.** The command first has the site check each later part, as the Python client does.

**What was weighed.** The command could check the reference by itself, but only the site can also check the ids' forms.

**The test.** `tests/known_bugs/fixed/long_lists_reference_keeps_an_id_and_the_list_is_erased_in_part.py`.

**The cost.** One more call for each part after the first. A site of d5d8d780 answers that call with a whole preview, and records it in its audit trail.
