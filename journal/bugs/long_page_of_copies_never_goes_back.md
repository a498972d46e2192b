# A long page of copies never went back

**Found by.** An independent test of hubs and keepers.

**How it showed.** A keeper had been sent pages of over 1.6 MB. After the ledger was lost, the hub refused them, and the halt never ended.

**The cause.** A call was limited by the bytes of its copies, and a page was not.

**The fix.** Only the link's own limit on a message, 16 MiB, bounds those bytes. The leader acts only on batches that a hub has sealed.

**What else was weighed.** Shorter pages would not help with those that keepers have stored, and a keeper cannot split a sealed batch.

**The test.** `a_batch_of_copies_is_taken_back_however_long_it_is`.
