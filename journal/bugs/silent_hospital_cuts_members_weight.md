# A hospital that does not contribute cut the members' weight

**Found by.** An independent test of the sites' engine.

**How it showed.** At a chosen weight of 1, a hospital served its members at a half once a silent hospital had loaded a patient.

**Cause.** The silent hospital still sends a bundle's header, and counted in the mean with a standing of 0.

**Fix.** A hospital that shares no part keeps the header at home too. The others then take it for one without records, as every release does.

**What else was weighed.** The first attempt had each receiver leave such a header out of the mean. That changed the risks under an unchanged version's name, against promise 15. A change at the sender changes its contribution, and so the name.

**Cost.** The weight stays cut until the silent hospital itself is upgraded. A hospital's empty shard still counts with a standing of 0.

**Test.** `a_hospital_that_does_not_contribute_takes_nothing_from_the_share`, and `a_header_that_d5d8d780_sent_without_any_part_counts_as_it_did_there` for the name.
