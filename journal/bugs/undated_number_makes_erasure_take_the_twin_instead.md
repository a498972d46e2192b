# An undated number made an erasure take the twin, and miss the patient

**Who found it.** An independent test of the new rules for drafts.

**How it showed.** A twin's chart had the patient's number by mistake. An undated file without traits then gave the number to the patient's own chart at that hospital. Her erasure took the twin, and left her.

**The cause.** A chart whose versions cannot be ordered gets traits that agree with nobody's. The search took that for proof that the chart was a stranger's, so it no longer put its rival in doubt.

**The fix.** A disputed chart matches nobody, and is nobody's proven stranger either. Both charts become drafts.

**The test.** `chart_versions::a_chart_with_disputed_traits_still_puts_its_twin_in_doubt` in `crates/protocol/tests/leader`.
