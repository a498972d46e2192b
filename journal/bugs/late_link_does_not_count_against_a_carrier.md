# A link that came after an erasure did not count against a carrier

**Who found it.** The test of all small histories.

**How it showed.** Anna's chart was erased, and her feed then linked it to her number, which Bob had by mistake. A request for the number erased Bob. Likewise a chart that waited in one patient's draft, by a late link, was erased across a number for another patient.

**The cause.** A late link makes no carrier, so it was left out of the comparison.

**The fix.** An erased chart that is linked to a number is a witness on it. A chart that is linked or merged with somebody erased is not reached across any number until that is decided.

**The test.** `small_histories` in `crates/hub-rules`.
