# At the end of a recovery, a linked identifier waits for its erasure

**This is open.** We have not confirmed its cause or tried a fix.

**How it showed.** `tamsin-lab chaos --hubs 3 --duration 3m --seed 770105` at aabbf5c broke `whole-person` twice and `late-link` three times. All five were within three seconds, as the hubs began to answer again
after `wipe-ledger` and `tamsin recover --without site-40`. A link had been confirmed just before a request, or had raced it. The request was `accepted`, and its status named the link under `drafts`.
A repeated load of the linked identifier was then answered `unchanged`, where `suppressed` was due. No row was stored.

We followed four of the five in the record. Three of those identifiers were suppressed within four seconds, and the client erased the fourth by name.

**Probable cause.** While two or more members are unheard or left out, an erasure [does not yet follow its links](../docs/guarantees.md#if-the-ledger-is-lost), because both copies of a withdrawal may be missing.
One site was left out, so one more that had not been heard yet would explain it. `whole-person` and `suppressed` make no such exception, and nor does the judge of `chaos`.

**Test.** `copies::a_request_covers_a_confirmed_link_while_two_members_are_away` in `crates/protocol/tests/leader` shows that this rule breaks `whole-person`, and is expected to fail.

**What is left to try.** Refusing the request with 503 while its links cannot be followed would keep both promises, but would leave the identifier that was asked for serving meanwhile.
