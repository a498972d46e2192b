# Signing in

**The problem.** A privacy officer signed in by pasting an access token that never expired. Hospitals grant and withdraw
access at their identity provider, and a second approver means little unless "who asked" is a person.

## The library

| option | for | against |
|---|---|---|
| `openidconnect` | discovery, PKCE and every check on the ID token are somebody else's reviewed code | the program's crates went from 309 to 361, among them second versions of `sha2` and `ed25519-dalek`; all have permissive licences |
| `jsonwebtoken`, and the flow by hand | few new crates | the checks that are easy to forget would be ours; not built |
| a proxy in front that sets a header | no code | each hospital must run one more service, and whoever reaches the port is anybody |

We took `openidconnect` without its HTTP client, so that the provider is called as the webhook's receiver is: the same
authorities, no redirects, and a bound on time and size.

## Two things that we do not keep

**Attempts.** The usual table of pending sign-ins can be filled by anybody, and once it is bounded, a stranger can push
real ones out. Here the browser holds a seed, and state, nonce and verifier are keyed hashes of it. The price is that the
site cannot mark an attempt as used. A replay needs the browser's own cookie, and then fails at the provider, which must
take a code only once; the test tries it.

**The provider's keys.** We meant to cache them and fetch again on an unknown key id. But a cache also keeps a withdrawn
key alive, and people sign in a few times a day. Each sign-in now fetches metadata and keys afresh: five calls to the
provider instead of one, no rotation logic, and nothing at start-up that could wait for it.

## The cookie

`SameSite` alone does not stop forged requests: another port of the same host, or a sibling domain, is the same site to a
browser. So a session counts only beside a custom header, which another origin cannot send without a preflight. Reads need
it too, since look-ups enter the audit trail. The test forges its requests from another port.

We took the header to be enough, and the test erased a patient. Playwright grants preflights by itself while it intercepts
requests. A proxy with a generous CORS rule would do the same, so the site now also refuses whatever the browser marks as
coming from another origin (`Sec-Fetch-Site`).

A person is `oidc:` and the subject, not the e-mail address or the name. People can often change those, and one who did
could approve their own list.

## What the test does not show

The provider is `oidc-provider-mock`, which is built on Authlib. It does not check PKCE, so the test compares the verifier
with the challenge itself. Its first run failed inside the provider, on a newer Authlib, which is why that is capped. We have
not signed in through Entra ID, Keycloak or Okta.

## Hospitals' names

A name in each site's settings, announced to the hub, could be changed at will. It would also need a new event and a path
through recovery, be unknown until the site first ran, and be only the issuer's word in a certificate. Instead a founder's
name is in `trust.json`, under the hash that names the federation, and a newcomer's is signed with its key in its admission.
Both already reach every site and every verifier, and survive a lost ledger. The price: a name cannot be changed.
