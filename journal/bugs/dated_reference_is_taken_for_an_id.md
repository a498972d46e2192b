# A dated reference was refused for a long list

**How it showed.** A review of the code raised it. A reference such as `opt-out-20240108` was refused if the list had the id `240108`.

**Cause.** An id of six characters or more was looked for anywhere in a reference.

**Fix.** A shorter id does not count where it is only a part of eight digits that are a past or present date.

**What else was weighed.** Ignoring every longer number would let an id with leading zeros through. Refusing ids of up to four characters as whole words would refuse `DSR-2027-42` for patient 42, so a reference can still quote one of those, or a name.

**Cost.** None.

**Tests.** `a_part_of_a_date_is_no_quoted_id` in `crates/api`.
