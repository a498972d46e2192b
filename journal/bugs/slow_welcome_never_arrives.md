# A welcome never arrived over a narrow line

**How it showed.** A hospital with 7,700 patients on a line of 350 kbit/s dialled for ever after a restart. It never served, and never
purged.

**Cause.** A link was dropped if one frame took five seconds, and a frame has up to 256 KiB.

**Fix.** The socket counts the bytes that it reads, beneath TLS, and a link is dropped after five seconds without one. Smaller frames would
only have moved the limit.

**Test.** `wire::a_frame_may_take_any_time_to_arrive_and_shows_life_all_the_while`.

**Cost.** None that we know of. A peer could already hold a link open with keepalives, and a stranger still has ten seconds in all.
