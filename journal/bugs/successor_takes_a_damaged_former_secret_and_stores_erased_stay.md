# A successor took a damaged former secret, and stored an erased stay

**Found by** an independent test of the operator's tools.

**How it showed.** One digit of the key in `former-secrets/` changed. The site started without a word, and the next load stored the stay that its predecessor had erased.

**The cause.** Any 64 digits passed for a secret.

**The fix.** [Each secret is checked against one of the predecessor's seals](successor_stores_erased_stay.md), and the site takes no records unless one fits.

**The cost, and what is left.** The site still starts and predicts. If all of the predecessor's patients are erased, no seal is left to check a key against.

**The test.** `test_a_successor_takes_records_only_once_it_can_keep_the_stay_out`, which gives the site another hospital's key.
