# An outdated version of an erased chart approved a draft

**Who found it.** An independent test of the second fixes for charts and drafts. Release d5d8d780 has the bug too.

**How it showed.** A feed's mistaken merge left a stranger in a draft. An admin loaded an older export, which named nobody, and that call erased him.

**The cause.** The hubs ignored the outdated version, but replied with the stored version's drafts, which the site approves for a sender who may erase.

**The fix.** The reply has none of the pairs of a version that was not taken.

**What it costs.** Such a reply no longer names those drafts.

**The test.** `an_outdated_version_of_an_erased_chart_approves_nothing` in `crates/protocol/tests/leader/chart_versions.rs`.
