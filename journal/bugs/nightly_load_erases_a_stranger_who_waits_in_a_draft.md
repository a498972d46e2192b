# A nightly load erased a stranger who was waiting in a draft

**Who found it.** An outside test of persons, on release 0718e156.

**How it showed.** Anna was erased by her number, and an index wrongly matched her new chart with Bob's. That was a draft. The hospital's nightly export then erased Bob for good, and exited with 0.

**The cause.** A token that may erase approved the draft of any late chart that agreed with a requested number, and that approval followed all the chart's links.

**The fix.** The exception is gone. A chart never erases, whatever its token. That also ends two relatives: an export that was sent in parts erased the first of two contradicting charts, and a number that an approval had erased went on to erase strangers unseen.

**The test.** `test_a_chart_erases_nobody_even_if_its_sender_may_erase` in `tests/test_strangers.py`, and `late_charts` in the leader's tests.

**What it costs.** An erased patient's readmission at a new hospital is stored, out of the model, until an officer approves it. See [the decision](../decisions/only-proof-crosses-a-number.md) for the count.
