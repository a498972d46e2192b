# A few large drafts hid all later ones

**Who found it.** An independent test of access and stress.

**How it showed.** Fifty lists of 1,024 pairs each kept a real draft out of every list and count.

**The cause.** A site got only its oldest 50,000 pairs, and took them for all.

**The fix.** The site asks for page after page (`Query::DraftsFrom`). Its list, status, metrics, webhook and links of spellings all use that.

**What else was weighed.** Sending one pair for each waiting identifier would only have moved the cut.

**What it costs.** A site with that many drafts asks several questions at each refresh.

**The test.** `test_drafts_with_more_links_than_a_page_are_all_listed` in `tests/test_many_drafts.py`.
