# A waiting lookup returned early beside a draft

**Who found it.** An independent test of the rule that drafts keep an erasure open, and the check of promises with seed 63001.

**How it showed.** A lookup with `?wait=complete` was answered at once with `fenced`. Promise 81 says that it waits for that state or for 30 seconds, so a client that asks in a loop would have spun.

**The cause.** We had the hub stop waiting once only a decision was left, to spare callers those 30 seconds.

**The fix.** The hub waits again. `tamsin erase` looks in between, and stops by itself.

**What it costs.** The Python client raises `ApprovalRequired` only when its first wait ends.

**The test.** `doubtful_numbers::an_erasure_is_complete_only_once_the_draft_of_a_likely_match_is_decided` in the federation tests, and the judge of promise 81.
