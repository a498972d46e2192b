# How large is a webhook's notice, and what do the receiver's answers mean?

**The problem.** A list of 400 erasures made a notice of about 150 KB. A receiver with a common limit of 100 KiB answered 413, and the site sent the same notice for ever, so no later completion was heard of. `tamsin status` showed nothing.

| option | verdict |
|---|---|
| A setting for the count | Nobody learns that they need it until notices are blocked. And an erasure's size varies with its holders. |
| Fetch 500, and post them in parts | The hub gives a bookmark only for the end of a page. A receiver that takes five posts a minute would get the same five for ever. |
| Skip a notice that gets 413 | It breaks the promise that every completion is heard of. |
| **Fetch 50, and fetch fewer if they do not fit in 20,000 bytes** | Chosen. Each notice moves the bookmark, so there is still no queue. A 413 halves the limit until nothing is due. |

A storm now takes at least ten times as many posts and questions to the hub. We did not time that. One erasure that is too large for the receiver still blocks its kind of notice, but the status now says so.

The rest follows Standard Webhooks. After a 410 the site stops until it is restarted, which loses nothing, since the bookmarks stay. A 429, a 502, a 504 or any `Retry-After` ends the round for all kinds of notice. The wait is capped at an hour, or one wrong header could hide an erasure that is at risk.
The secret's file may have several lines, and each signs.

The tests are in `tests/test_webhook_receivers.py`.
