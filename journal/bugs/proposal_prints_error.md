# A proposal was announced as an error

**How it showed.** `tamsin model propose`, `invite` and `remove` printed `error:` when they had made their proposal, and it only waited for other hospitals.

**The cause.** Every ending other than exit code 0 was printed as an error.

**The fix.** `Exit::Waiting` still exits with 3, and is printed without that word. That cost nothing.

**The test.** Every proposal in `approvals` checks it.
