# A site served while a full disk kept an erased stay

**Found by** an independent test of the journal's and the documents' own admissions.

**How it showed.** A site was restored from a backup that had an erased stay, onto a disk that then had no room. It served, and called the erasure complete, with the stay's values in its files. The simulator excused that on any disk that had ever been full.

**The cause.** Removing a stay means writing the patient's other stays again. So that patients' purges would not wait for that, the first purge went ahead, and the site took its first purge for having caught up.

**The fix.** These are two facts in the site's rules. It purges and attests patients at once. It offers, serves and answers about stays only when no stay is left whose purge it has attested. The simulator's excuse is gone.
The engine could also count itself as caught up before it had taken its first batch. We did not see that happen, and closed it.

**What else was weighed.** Wiping the whole frame would lose the patient's other stays. Overwriting the stay in place would lose them in a power cut. A reserve of room cannot be made on a disk that is restored full. None was built.

**The cost, and what is left.** Such a site refuses predictions until an operator makes room, and its status says why. A stay's first purge still waits for room, with its erasure open.

**The test.** `single_stays_are_erased_with_every_promise_and_cost_no_other_stay` in the simulator.
