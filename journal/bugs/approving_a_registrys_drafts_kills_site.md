# Approving a registry's drafts in one call killed a site

**Who found it.** An independent test of access and stress.

**How it showed.** A second person approved 40 drafts of 50,000 patients each in one call. A site with 1 GiB aborted.

**The cause.** Up to 128 drafts were approved at once whatever their size, and the call took room only for its own few bytes.

**The fix.** The drafts under way have at most 100,000 patients together. Before it decides any, the call requires the memory for those and for the receipts of its reply, and otherwise gets 503.

**What else was weighed.** Streaming the reply would need no memory for receipts, but a call that has begun its reply can no longer answer 503, on which clients rely to try again.

**What it costs.** Large drafts are approved two at a time. A small site needs them sent in several calls.

**The test.** `the_drafts_under_way_are_bounded_by_their_patients` in `crates/api`. The refusal is the one that [a registry's list](registry_list_kills_site.md) tests.
