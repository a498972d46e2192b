# Dates of birth in other digits stated nothing, and a stranger was erased

**Who found it.** An independent test of the second fixes for charts and drafts. The fix for [unknown dates](unknown_birth_dates_agree_and_erase_a_stranger.md) had brought the bug in.

**How it showed.** Two charts had one national number and dates of birth forty years apart, in full-width digits. Erasing the number took both.

**The cause.** A text without an ASCII digit from 1 to 8 counted as a placeholder.

**The fix.** Every numeral but the ASCII 0 and 9 makes a text a date.

**What it costs.** Nothing.

**The test.** `a_placeholder_is_no_date_of_birth` in `crates/site`.
