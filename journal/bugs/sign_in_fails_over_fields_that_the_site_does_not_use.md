# Nobody could sign in, over fields that the site does not use

**Found by** an outside test of clients.

**How it showed.** An empty `service_documentation`, a flag written as text, a `scope` written as a list, or a key that was listed twice stopped every sign-in.

**The cause.** The library parses all of a reply. Two earlier fixes had each hidden one more field from it.

**The fix.** The library is shown only the fields that are used, and each key once.

**The test** is all of `tests/test_id_tokens.py`, whose provider now has these four faults.

**What is left.** Tokens that are signed with Ed448, or under the name `Ed25519` and not `EdDSA`, are refused with their cause. The library lacks both.
