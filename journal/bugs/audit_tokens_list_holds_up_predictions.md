# A list with many columns to ignore held up predictions

**Who found it.** An independent test of access and stress.

**How it showed.** A token with the role `audit` sent a line of 32,000 cells with 32,000 names to ignore. Each such call took seconds on a thread that also serves predictions.

**The cause.** Every cell was compared with every name.

**The fix.** The names are a set, so the work grows only with the size of the request.

**What it costs.** Nothing.

**The test.** There is no ordinary test, since the answer is the same and only its time differs, and our tests never time speed. The script that showed the bug passes.
