# Signing out left the list in another tab for the next person

**Who found it.** An independent test of the clients at 06b20d1d.

**How it showed.** An officer had a list in one tab, and signed out in another. When the next person signed in, the first tab showed them her patients.

**The cause.** Signing out reloaded only its own tab. The others took the 401 for a session that had run out, and kept their lists.

**The fix.** A tab that signs out tells the others by a `BroadcastChannel`. Those that shared its session reload, and so do those that wait for a sign-in. A tab also reloads if one person's session has run out and another person signs in through the provider.

**What was weighed.** A tab with an access token of its own stays signed in, and keeps its list. A list also outlasts a change of token, since a token does not say whose it is, and its replacement may have another name.

**The test.** `tests/known_bugs/fixed/signing_out_leaves_the_list_in_another_tab_for_the_next_person.py`, and `test_a_list_is_not_kept_for_another_person` in `tests/test_sign_in_providers.py`.

**The cost.** Signing out loses what was typed in the session's other tabs.
