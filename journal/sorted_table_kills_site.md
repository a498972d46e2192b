# A table within the limits could still kill a site

**How it showed.** A site had 2 GiB to spare. One batch of 4 million rows that was sorted by hour, under a megabyte of Parquet, aborted it. So did an ordinary load and an ordinary batch of that size at once.

**The cause.** A row takes 228 bytes. A stay's spare room was given back when the next stay began, so stays that grew side by side kept up to as much again.
A row counted as 6 bytes of its lane's room, so each of three lanes could hold 9 million rows.

**The fix.** A stay that is resumed grows by a quarter. A row counts as 64 bytes, so a lane holds 1.5 million. A table of over a million rows waits for a turn that all lanes share, and gives it up
before its reply is read. The ids of one request may take 128 MiB, a quarter as much as before.

**The tests.** `stays_that_come_hour_by_hour_have_little_spare_room` in `crates/records`, and `bounds::the_largest_tables_take_turns_although_they_are_in_different_lanes`, which took 2,702 MiB before and 1,020 MiB after.

**The cost.** A table with under 64 bytes to a row is begun again, four times at most. One of over a million rows can get 503 while another is worked on. Over 850,000 stays, or fewer with long ids, in one request get 413.

## The largest request beside many others

**How it showed.** The worst single request that was found takes 1.7 GiB. A site with 2 GiB to spare survived one like it alone, and aborted when other tables filled the lanes meanwhile.

**The cause.** Each lane was bounded, but the bounds added up to more than the machine had.

**The fix. Only in part.** A request that takes room is now promised the most that it may use, and waits until the machine has memory for all the promises (`api/src/memory.rs`). The site reads what it can spare
from the system, its own limits and those of its control groups (version 2). A request that is alone never waits, and small ones seldom do.
At first a waiting request kept its promise, and on a short machine they all waited for each other. It now gives that up meanwhile.
A table of over a million rows is read only as far as the memory goes, and otherwise gets 503. Under a limit on addresses, such as `ulimit -d`, one thread works on all large tables,
because what another thread has freed still counts against that limit.

**The test.** `the_largest_request_shares_the_site_only_if_there_is_memory_for_both` in `crates/api`.

**The cost.** None where memory is ample. Where it is short, large requests wait for those of other lanes, and get 503 after 20 seconds. The largest table needs 2 GiB to spare, and a smaller one up to 0.8 GiB.

**What remains.** A request that is alone is let in whatever there is to spare, because few use all that they are promised, and small machines would otherwise refuse ordinary loads.
Nine clients sent large tables to a site under a `ulimit -d` of 2 GiB more than it used. It lived for about a minute in place of seconds, and its resident memory stayed under 1.5 GiB, but freed addresses piled up until
one such request passed the limit. No run was made under a limit on resident memory. `a_request_that_is_alone_is_given_no_more_than_there_is` is expected to fail.
