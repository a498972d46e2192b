# `tamsin link` exited with 0 when half done

**How it showed.** A withdrawal that left the two ids joined through a third exited with 0, so `link --withdraw && erase` erased both. So did a link that only became a draft.

**Cause.** The command printed those outcomes, and did not count them as failures.

**Fix.** It exits with 4 if ids are still joined, if a link is a draft, or if a line is not linked because of a withdrawal. A FHIR load does the same, once its records are loaded.

**Test.** `links::the_link_command_exits_with_4_unless_it_has_done_all` in the federation tests.

**Cost.** A feed that goes on sending a withdrawn link exits with 4 each time, until its source is mended.
