# Correcting an erased chart's merge erased a stranger

**Who found it.** An independent test of the core, after the new rules for charts. Release d5d8d780 has the bug too.

**How it showed.** An erased patient's chart was merged with a stranger's by mistake, and he waited in a draft. An admin then sent the corrected chart, which named nobody else. That call approved the draft in the admin's name.

**The cause.** The hubs treated an erased chart as frozen, and noted only the numbers that it gained. So the undone merge still stood, and the reply offered it to its sender as a plain match.

**The fix.** An erased chart's versions follow the same rules as any other's: what it has lost becomes former, which leads only to a draft. Only pairs of two erased identifiers stay as they were, and the chart keeps the traits that it had.

**What else was weighed.** Leaving the lost pairs out of that one reply would have ended this case, but the merge would still have stood for every later request.

**What it costs.** The draft remains, and an officer must cancel it.

**The test.** `correcting_an_erased_charts_merge_approves_nothing` in `crates/protocol/tests/leader/chart_versions.rs`.
