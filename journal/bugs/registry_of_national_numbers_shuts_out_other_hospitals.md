# A registry of national numbers shuts out other hospitals

**Found by.** An outside test of large loads and floods.

**How it showed.** A registry's first list had 100,000 national numbers, of which 24,000 were on charts at two hospitals. Another hospital's requests got 503. On a busy machine, `tamsin registry send` also exited with 3 and had to be run three times. On an idle one, this size refused just one request.

**The cause,** as read from the code. `first_step_of` in `crates/hub-rules/src/calls.rs` allows a step 50,000 identifiers, although one that is on charts costs many reads. Such steps follow each other for over 8 s without a grant, so the site gives the call up and sends it again, and the leader carries out both tries.

**It is open.** No fix has been tried. A step should be bounded by its work.

**The test.** [Its script](../../tests/known_bugs/overload/registry_of_national_numbers_shuts_out_other_hospitals.py) is an expected failure, which runs only [on demand](../../tests/known_bugs/README.md).
