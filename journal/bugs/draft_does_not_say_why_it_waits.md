# A draft did not say why it waited

**Who found it.** An outside test of persons, on release 0718e156.

**How it showed.** A draft showed hashes, a system and a hospital. An officer could not tell a contradicting stranger from the patient's own readmission.

**The cause.** The hubs knew what connected the two charts and how they compared, and no question asked for that.

**The fix.** Each link's draft has `why_drafted`, which the command and the console already showed for lists. It says what connects the two, whether that came late, and whether they differ in sex or date of birth. It gives neither value.

**The test.** `test_each_draft_says_why_it_waits` in `tests/test_strangers.py`.
