# Emptied hubs passed for new though one remembered the ledger

**How it showed.** Three hubs lost their disks, and two were also rebooted. The third one's witness showed that there had been entries. The two vouched for a first start all the same, and an emptied hospital stored an erased patient again.

**Cause.** Each hub judged by its own witness alone whether an empty ledger was a first start, and a majority can vouch.

**Fix.** Founding takes all the hubs, and each now says whether its witness knows of a loss. If one does, none counts as intact until every hospital has been heard (`Upkeep::found`).

**Test.** `recovery::one_emptied_hub_that_remembers_a_ledger_tells_the_others_so`.

**Cost.** None. A hub's status in etcd has three values where it had two.
