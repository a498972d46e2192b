# A held-back request forgot that it saw a link

**How it showed.** While two hospitals were away, two ids were linked, and then one was erased. The ledger was lost just after it had sent out the request's copy. After the recovery the other id was a draft, where it should have been erased.

**Cause.** A link from a time of doubt is followed by a request that returns only if `Remark::Precedes` returns too. The leader wrote that in a later entry than the request.

**Fix.** `EntryBuilder::erase` works out which links the request will follow, and writes those remarks in the request's own entry. Pages of copies have links and remarks first, so whoever has the request's copy has them too.
The simulator then showed two more ways to the same draft. The site that took the request got receipts only for the links of the id that was asked for, and now gets those of the whole person.
And a remark that returned after its request changed nothing, where it now has the request follow the link.

**Tests.** `copies::and_if_it_is_lost_as_soon_as_the_request_has_a_copy` and the one after it, in `crates/protocol`.

**Cost.** The leader walks a held-back request's links once more, and each remark counts 32 bytes against the site's quota. Remarks are written as a new event, so that the entries of earlier releases add up as they did.

**When only a holder has the request.** Seed 10018690 of the simulator lost the ledger and the taker's disk before any page had the request, and the holders had not been sent the remarks.
A holder of a held-back request now gets them ahead of it: `copies::and_if_only_its_holder_has_saved_it`, which failed before. They name the pseudonyms in its patient's links from a time of doubt, which a preview would show it too.

**When the request was not held back.** Its holder was sent only its own id's request, and no remark was written, since the other ids had requests of their own. In seed 10054841 only that receipt returned, and the link became a draft.
The remarks are now written for every request that follows a link from a time of doubt, and each holder gets them ahead of it: `copies::so_does_a_request_that_was_not_held_back_*`, which failed before.
Seeds 12,948 and 17,761 [on narrow links](../reviews/third-attack-on-leases.md#what-held) showed the same bug, and are tests too.
That costs one remark for each such link, in the ledger and in every member's copies. Links that were made with every hospital heard need none. The simulator's model was given no allowance for either case.
