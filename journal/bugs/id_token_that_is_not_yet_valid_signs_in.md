# An ID token that was not valid yet opened a session

**Found by** an outside test of clients.

**How it showed.** A token whose `nbf` was 50 minutes ahead was taken.

**The cause.** The library leaves that claim to its caller.

**The fix.** The site refuses a token whose `nbf` is over five minutes ahead, or is no number.

**The test** is the case "not valid yet" of `each_algorithm_admits_only_a_sound_token` in `tests/test_id_tokens.py`.
