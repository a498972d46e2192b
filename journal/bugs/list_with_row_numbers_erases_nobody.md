# A list with row numbers erased nobody

**How it showed.** An independent test of the clients and connectors found it. A list printed by pandas' `to_string()` has lines such as `0  9434765919`. Each whole line was erased as an id, and the command exited with 0.

**Cause.** Under a heading, an id could have any inner spaces.

**Fix.** `crates/api/src/list/margins.rs` refuses a line of one cell that has two spaces in a row, a bullet, or a number before one word that is at least as long. It also refuses three or more lines that all begin with their own number.

**What else was weighed.** Refusing every inner space is simpler, but registries write numbers such as `943 476 5919`. Reading the second word as the id would be a guess, and a wrong one erases a stranger.

**Cost.** An id such as `12 3456` must be written as `SYSTEM|VALUE`, or stand in a list with a second column. Only a declared form rules out every misreading.

**Tests.** `a_row_number_is_no_part_of_an_id` in `crates/api`.
