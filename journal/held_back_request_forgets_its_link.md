# A held-back request forgets that it saw a link

**This is open.** No fix has been tried.

**How it shows.** While two hospitals are away, two ids are linked, and then one is erased. The ledger is lost just after it has sent out the request's copy. After the recovery the other id is a draft, where it should be erased.

**Cause.** A link from a time of doubt is followed by a request that returns only if `Remark::Precedes` returns too. The leader writes that in a later entry than the request.

**What a fix needs.** `EntryBuilder::erase` must write those remarks in the request's own entry.

**Test.** `copies::and_if_it_is_lost_as_soon_as_the_request_has_a_copy`, in `crates/protocol`, is expected to fail.
