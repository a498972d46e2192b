# Sign-in fails over ES512, or over a claim that the site does not use

**Who found it.** An independent test of the clients at 06b20d1d.

**How it showed.** Nobody could sign in through a provider that signs with ES512, or that writes `expires_in`, `amr` or `address` as text.

**The cause.** The `openidconnect` crate, at 4.1.1, lacks the curve P-521 and parses every standard field strictly.

**What is fixed.** `expires_in` is outside the signed token and is not used, so it is dropped before the library reads the reply. That has no cost.

**What stayed open at first.** `amr` and `address` are inside the signed token, so dropping them would break its signature. The library has no feature that relaxes them, and its verifier for other types of claims is private. They and ES512 need another library, or verifying code of our own. We built neither, since a mistake there would let a stranger in, while this bug only refuses.

**How the rest was fixed.** We had missed that the library's two jobs can be parted.

| option | verdict |
|---|---|
| Another library | It would have to redo discovery and the code flow, or sit beside this one. Not tried. |
| All checks in our own code | The header, the choice of key, the issuer, the audience, the expiry and the nonce are six places for a mistake. |
| Skip the signature, as the standard allows for a token that comes over TLS | It gives up a check that we have. |
| **Show the library only the seven claims that are checked, and verify the signature over the token as it came** | Chosen. The library still makes all six checks, and verifies every signature but ES512, which `p521` does. |

The call that turns the library's own check of the signature off looks alarming, so the test tries seven forgeries and an unlisted algorithm under each of RS256, ES256, ES512 and HS256.

**Groups.** A claim in a form that the site did not know passed for "no groups", so people were told to ask for a role that they had. Numbers, SCIM's objects and Zitadel's map are now read, and any other form is refused with the claim's name in the log.
We do not split text at commas or spaces, although some providers join groups so: "former privacy" would then grant what "privacy" does. A number with a fraction or an exponent is no id, since two people's could round to the same.
These forms are as we know them from the providers' descriptions. No real provider was at hand.

**The tests.** `tests/test_id_tokens.py`, which replaces the bug's script, and `test_the_access_tokens_lifetime_may_be_text` in `tests/test_sign_in_providers.py`.
