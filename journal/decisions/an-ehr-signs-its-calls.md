# How does the CDS service trust an EHR?

**The problem.** CDS Hooks has the EHR sign a JWT for each call. The site answered 401, so an EHR that follows the specification needed a proxy that swaps its token.

**The choice.** `site.toml` lists each issuer with its key set. A JWT admits one call of that one route. The `jku` header is ignored, so no caller can choose what the site fetches.

| option for checking a JWT | verdict |
|---|---|
| `jsonwebtoken` 12 | It would be a second JOSE library beside the one for sign-in, and knows neither `tenant` nor replays. |
| The ID token verifier of `openidconnect` | It demands `sub`, which these tokens need not have. |
| **That crate's key sets and signatures, and four comparisons of our own** | Chosen. The tests sign with `joserfc`, which we did not write. |

| option for fetching keys | verdict |
|---|---|
| For each call, as sign-in does | Every card would wait for the EHR's key server, and a stranger could have the site flood it. |
| A cache behind a lock | A stranger who names an unknown key would hold up all cards while the key server is slow. |
| **A task that publishes each reading** | Chosen. A known key never waits. An unknown one waits for a reading that began after its call, so a new key works at its first use. Readings are a second apart at least. |

If the set cannot be read, an unknown key gets 503 and not 401. Known keys last another hour, since a card matters more than that hour of a withdrawn key, which gives only predictions.
For the same reason, used JWTs are remembered in memory only, and one can be used once more after a restart.

This design comes from 448a45db. That version also let a page in a browser call from any origin, which was left out here because no user has asked for it.
