# Hubs that were emptied in turn waited for ever

**How it showed.** Operators followed the runbook for a damaged ledger, one machine after the other. Then no hub led, no site noticed a
loss, and `tamsin recover` could not help.

**Cause.** Each emptied hub joined etcd before it had the archive, so etcd's head outlived every archive. All three waited for entries that
nobody had.

**Fix.** A hub that has had nobody to ask for four seconds says so in its status. When every hub is up and says that of the same head, the
head is deleted, by compare-and-swap, and the ledger is founded anew from the longest archive, as after the loss of etcd. The sites then
show what it lacks. While any hub is absent, the others still wait.

**Tests.** `progress::a_head_that_no_hub_can_reach_gives_way_to_the_longest_archive`, and for the waiting
`progress::emptied_hubs_wait_for_an_absent_one_that_may_have_the_entries`.

**Cost.** A hub's status in etcd has a new field. If every hub is started without its disk by mistake, putting a disk back later no longer
resumes the old ledger: it takes a recovery.
