# A passing shortage in `restore` was blamed on the records

**Found by.** An independent test of 0aa9ca78.

**How it showed.** A learner's `restore` lacked room for its large state during an erasure. The member stayed out after there was room again.

**Cause.** Only the failed slice had as many made-up rows as the shard, so `restore` was tried on a small state.

**Fix.** The slice before it has as many too.

**Cost.** The made-up rows can now be twice as many as the shard's. If the worker has no memory for those, the step is tried again and the erasure waits.

**Test.** [The script](../../tests/known_bugs/fixed/passing_shortage_in_restore_is_blamed_on_the_records.py), whose first form failed for its finder. This form was run only with the fix.
