# A token that was revoked still erased a patient

A client sent the head of a request to erase, and kept its body open with a space every few seconds. Its token was then revoked, or expired.
Minutes later it named a patient, and that patient was erased.

**Cause.** The token was checked only when the head arrived.

**Fix.** Every body is read by `Upload::read`, which now checks the token or session and its role again once the body is whole (`Pass::confirm`). No route reads a body in another way.

**Test.** `bounds::a_token_that_is_revoked_while_its_body_arrives_erases_nobody`.

**What failed.** At first a whole body could still wait 20 s for room after that check. The token is now checked after that wait too, which
`bounds::a_token_that_is_revoked_while_its_request_waits_for_room_erases_nobody` shows. A request that the site has begun to carry out is not called back.

**Cost.** A request with a body hashes its token up to three times. An upload that outlasts its token gets 401, and must be sent again.
