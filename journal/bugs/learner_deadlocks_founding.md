# One restart while the hubs founded their cluster stopped them for good

**Who found it.** A tester of the core, twice in about 200 rounds of killing hubs at random while they founded a new etcd cluster.

**How it showed.** Hub 1 had started a cluster and was its only voter. Another hub's member had joined as a learner and was not yet promoted. Hub 1 was killed and started again.
From then on every node ran, and no request was taken and no lease granted, until somebody happened to restart the learner's hub. No data was lost.
The same happened in a working federation, if a second hub lost its disk while the first one's replacement was a learner.

**Cause.** The three hubs waited for each other. Hub 1 waited to hear from a majority of hubs that had voted, or for a majority in the lobby. The third hub was in the lobby, alone.
The learner's hub never went there, because it took its member for healthy as long as that named a leader. A voter that loses its leader stands for election, and then names none.
A learner never stands for election, so it names the dead leader for ever.

**Fix.** Only a voter that has a leader counts as healthy. A member that is still a learner after 15 s is given up, as one that does not answer always was, and its hub returns to the lobby.
There it joins a quorum as a learner again, or, once all the hubs wait, they start a new cluster from the longest archive. Nothing has changed in who may vote, or when.

**Tests.** `faults::the_founding_outlasts_a_restart_of_the_first_hub_beside_a_learner` and `faults::a_second_disk_can_be_lost_beside_a_learner`, in `crates/ledger/tests/ledger`. Both waited in vain without the fix.

**Cost.** After such a fault the hubs need about 15 s more than for an ordinary founding. A learner whose quorum is away for that long must catch up again from nothing.
The 15 s in which a new member had to answer must now also cover its promotion, which its hub asks for ten times a second.
