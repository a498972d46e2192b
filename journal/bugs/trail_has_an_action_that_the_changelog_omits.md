# The changelog left out an action of the audit trail

**Who found it.** An independent test of the operator's tools.

**How it showed.** A program that knew the actions of 6881317d, and the two more that the changelog named, met `request_unconfirmed` after one request had got 503.

**Cause.** Nothing compared the changelog with the interface.

**Fix.** The changelog names the action.

**Test.** `tests/test_changelog.py` demands that the changelog name every action that 6881317d lacked. It failed without the fix.
