# A load token can still learn which other hospital has a patient

This is [fixed](../decisions/a-token-speaks-for-its-hospital.md), and the rest of this page is as we wrote it before. It broke [the promise](../../docs/security.md) that only `erase` and `audit` learn that.

**How it showed.** A tester of the latest fixes found it. A token that may only load linked a made-up id to a national number, and then paired that id with guesses at other hospitals' record numbers.
`still_linked` in the reply to a withdrawal named exactly the right guess, as it does in earlier releases. So did [a check of links](check_tells_who_is_where.md), by leaving it out, once each guess had a made-up link too.

**Cause.** Both replies say whether two ids are one person by any hospital's links, and both routes are open to `load`.

**What would not do.** We weighed these, and built none. Closing only the check gains nothing.

- If `still_linked` were withheld from `load`, or counted only the hospital's own lists, `tamsin link --withdraw` and `--fhir-dropped-ids withdraw` would succeed while two strangers were still one person. One's erasure would then take the other, which is worse.
- If withdrawing needed `erase`, every feed that corrects its own mistakes would need a token that can erase anyone.
- If only withdrawals of existing links were answered, the caller could still ask about two made-up ids of its own, of which one is linked to the number and the other to the guess.

A fix must keep `load` from naming another hospital's ids at all, and give a regional patient index a role of its own.

**Test.** `fhir::a_load_token_cannot_test_guesses_at_another_hospitals_record_number` in the federation tests is expected to fail.

**Meanwhile.** The made-up links and the withdrawals are in the caller's audit trail. Guard a `load` token as you would one that may audit.
