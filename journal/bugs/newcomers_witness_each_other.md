# Two newcomers were each other's witness

**How it showed.** Two hospitals joined while the only founder was connected but saved nothing, as with a full disk. Each saved the other's admission, and both then confirmed records.
A hub restored from before that would have heard the founder, known of nobody else, and completed erasures without them.

**Cause.** Any other member counted as a newcomer's witness, even one of whom no earlier member knew.

**Fix.** The witness must be a founder, or a member that has enrolled a patient and so has been witnessed itself. Only if there is no such member left do newcomers witness for each other.

**Test.** `copies::two_newcomers_of_whom_no_member_knows_are_not_each_others_witness` in `crates/protocol/tests/leader`, which failed before the fix.

**Cost.** A newcomer without patients confirms nothing while only others like it are running.
