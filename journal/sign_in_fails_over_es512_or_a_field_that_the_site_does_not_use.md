# Sign-in fails over ES512, or over a claim that the site does not use

**Who found it.** An independent test of the clients at 06b20d1d.

**How it showed.** Nobody could sign in through a provider that signs with ES512, or that writes `expires_in`, `amr` or `address` as text.

**The cause.** The `openidconnect` crate, at 4.1.1, lacks the curve P-521 and parses every standard field strictly.

**What is fixed.** `expires_in` is outside the signed token and is not used, so it is dropped before the library reads the reply. That has no cost.

**What is open.** `amr` and `address` are inside the signed token, so dropping them would break its signature. The library has no feature that relaxes them, and its verifier for other types of claims is private. They and ES512 need another library, or verifying code of our own. We built neither, since a mistake there would let a stranger in, while this bug only refuses.

**The tests.** `test_the_access_tokens_lifetime_may_be_text` in `tests/test_sign_in_providers.py`, and `tests/known_bugs/inputs/sign_in_fails_over_es512_or_a_field_that_the_site_does_not_use.py` as an expected failure.
