# A recovery opened a cancelled draft again

**Who found it.** An outside test of operations.

**How it showed.** Bob's chart shared two numbers with two linked charts of an erased patient. His one draft was cancelled. When the sites gave their copies back, he got a new one and left the model again.

**The cause.** An earlier draft counted only if its erased chart had the very number in question, so the second number was asked about anew. A recovery also asked as each word came back, before the cancellation had.

**The fix.** A cancellation parts a chart from the whole erased person, over any number. In a halt, the leader asks about a returning erasure only once all is back.

**The test.** `a_cancelled_draft_stands_whichever_of_two_numbers_comes_back` in the leader's tests.
