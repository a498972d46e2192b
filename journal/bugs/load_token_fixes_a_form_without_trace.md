# A form was fixed for good with no line in any trail

**How it showed.** An independent test of access and stress found it. `POST /v1/systems/use` wrote a declaration to the ledger, and nothing said who had called it.

**Cause.** The route recorded no event, unlike the one that declares a form.

**Fix.** It records `system_declared` for each system that has no form yet, before it acts.

**What else was weighed.** Recording every call would add a line for calls that change nothing.

**Cost.** A form that is fixed by the first load or request itself still has no such line.

**Tests.** `test_fixing_a_form_for_a_load_is_recorded` in `tests/test_trail.py`.
