# `verify` passed a certificate that may lack a holder

**Found by.** A review of the certificates' trust in the hub. It was filed as a limit.

**How it showed.** A hub can call a holder unreachable and show a roster that it signed before it had the patient. `tamsin verify` then exited with 0, and only `--strict` failed.

**Cause.** An honest certificate looks the same while a hospital is down, and we had wanted that to pass.

**Fix.** A certificate for which any member did not confirm its roster is valid, but exits with 4 and asks to be fetched again ([the decision](../decisions/a-silent-hospital-is-no-pass.md)).

**Cost.** So does a true certificate that was fetched while any member was down, including those that were issued earlier.

**What is left.** A dishonest leader can still leave out some of a person's identifiers, or a removed hospital's holding.

**Tests.** `a_hub_that_calls_a_holder_unreachable_gets_no_pass` in `crates/proof/src/certificate/tests.rs` was the expected failure. `tests/test_holders.py` stops and then removes a hospital.
