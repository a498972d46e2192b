# A list erased other identifiers than its preview showed

**Who found it.** An independent test of leads from a review of the design.

**How it showed.** A list of a chart and a number erased less than its preview, and a list of two charts erased more.

**The cause.** A preview judged each id alone. The erasure judged each as if the earlier ids had long been erased.

**The fix.** Each order of a call is judged against the ledger before that call, even if an earlier order has taken its id along.

**What else was weighed.** Previewing the list as a whole would have made the result depend on its order.

**What it costs.** A list that is too long for one call is still judged call by call.

**The test.** `charts::a_list_erases_what_the_previews_of_its_ids_showed_in_either_order` in `crates/protocol/tests/leader`.
