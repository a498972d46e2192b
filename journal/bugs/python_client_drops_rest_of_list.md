# The Python client dropped the rest of a long list

**How it showed.** A list of over 50,000 was said to wait as one draft. Its later parts were neither requested nor in any draft.

**Cause.** The exception for the first draft ended the loop over the parts.

**Fix.** `erase` sends every part, and then raises `ApprovalRequired` with all the `drafts` and the `erasures` that needed none. Any other error says at which patient it stopped.

**Test.** `test_the_python_client_sends_every_part_of_a_list_and_names_every_draft` in `tests/test_office.py`.

**Cost.** The exception's text has changed. Its `draft` is the first of `drafts`.
