# A standby misses its patient under another hospital's numbering

An independent test of the fixes of standbys found it, and d5d8d780 has it too.

**How it shows.** Each hospital numbers its own patients. One loads the very file from which another has installed a standby, and erases one of those patients. The standby still answers.

**Cause.** The standby's pseudonyms are those of its ids in its own site's system. The same number at another hospital is another identifier.

**Fix.** The installation looks for each bare id in every hospital's numbering, and the site keeps and asks about all those pseudonyms, 50,000 at a time.

**Cost.** For 30,000 public patients and 40 hospitals those are 1.2 million, so by calculation the file has about 40 MB, and one round of questions takes twenty minutes. The hubs are asked at the same pace as before. A stranger with the same number costs a hospital its standby, unless the public ids have a prefix.

**What was left.** A hospital that joined later [was missed](standby_misses_its_patient_at_a_newcomer.md).

**Test.** `a_standby_knows_its_patients_under_another_hospitals_numbering`.
