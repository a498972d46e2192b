# The export gives a lost request the case of its repeat

**Found by.** An outside test of the operator's tools.

**How it showed.** A site and the hub were restored to before a request, and the officer repeated it during the recovery. For under a second afterwards, the export showed the first request's time with the repeat's case.

**The likely cause.** `cause_of` takes the only line that the trail has until `request_recovered` is written, and the export does not wait for that.

**It is open.** No fix has been tried.

**The test.** [Its script](../../tests/known_bugs/overload/export_gives_a_lost_request_the_case_of_its_repeat.py) is an expected failure. It must win a race, so it runs only on demand.
