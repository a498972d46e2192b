# A batch's file passed with certificates left out

**How it showed.** We found it by [reading an unreleased version's fixes](bugs-of-the-unreleased-version.md). The file for a batch of old stays passed `tamsin verify` with any of its certificates removed.

**Cause.** The file was only a sequence of certificates, and each was judged alone.

**Fix.** The file begins with the batch's reference and the ids of its stays, from the new route `GET /v1/retention/batches/{reference}`. `tamsin verify` demands a valid certificate for each id. It also checks the ids against the digest with which every batch's reference ends, so dropping a stay from both places fails too. The list comes first, so a file that was cut short still has it.

**What else was weighed.** A list that the site signs would need a new kind of document, and would still be the site's word. Taking the ids from a search by reference would bring in any other request that was filed under the same text. Refusing every sequence without a list would refuse earlier files, and the documented reply of `POST /v1/erasures/certificates`.

**Cost.** Earlier releases' `verify` refuses the new files. A sequence without a list still passes, with a note that it names no batch. The digest has 32 bits, so it shows loss and careless editing, and does not stop a forger who searches for a subset with the same digest. The batch's count in `tamsin retention` would show that.

**Tests.** `test_old_stays_leave_exactly_and_only_after_a_preview` and `test_an_officer_sets_the_limit_in_the_console` in `tests/test_retention.py`.
