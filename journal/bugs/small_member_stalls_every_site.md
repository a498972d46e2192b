# One hospital's member of 700 kB stopped another's predictions

A shared member had a constant with 400,000 dimensions of 1, and used it 95,000 times in a node that the output did not need. Every other site took over 20 s to read it,
installed no version meanwhile, and so refused predictions after any erasure.

**Cause.** Each use of a constant walked its dimensions, and that was not counted. The work that was counted had a bound for each member, whatever the member's size.

**Fix.** A tensor has 8 dimensions at most. Reading may handle 32 numbers for each byte of the file and each number that the network keeps. A hospital's budget counts both, so it now bounds the reading too.

**Test.** `reading_takes_time_in_proportion_to_the_file` in `crates/onnx`.

**Cost.** A shared network that uses one large matrix of weights more than about 120 times is refused.

**What failed.** A bound by the file's size alone refused a small file that computes much, which the budget rightly allows and charges.
