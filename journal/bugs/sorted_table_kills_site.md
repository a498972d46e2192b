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

**The fix.** A request that takes room is now promised the most that it may use, and waits until the machine has memory for all the promises (`api/src/memory.rs`). The site reads what it can spare
from the system, its own limits and those of its control groups. A request that is alone never waits, and small ones seldom do.
At first a waiting request kept its promise, and on a short machine they all waited for each other. It now gives that up meanwhile.
A table of over a million rows is read only as far as the memory goes, and otherwise gets 503. Under a limit on addresses, such as `ulimit -d`, one thread works on all large tables,
because what another thread has freed still counts against that limit.

**The test.** `the_largest_request_shares_the_site_only_if_there_is_memory_for_both` in `crates/api`.

**The cost.** None where memory is ample. Where it is short, large requests wait for those of other lanes, and get 503 after 20 seconds. The largest table needs 2 GiB to spare, and a smaller one up to 0.8 GiB.

## A site with little to spare

**How it showed.** Nine clients sent large tables to a site under a `ulimit -d` of 500 MiB more than it used, and it aborted after 8 seconds. With 2 GiB, one such run had lasted about a minute.

**The causes.** A request that was alone was let in whatever there was to spare. Promises of 256 MiB in all were made without a look at the machine. Long ids could take more than their rows' room.
And glibc kept the addresses that a thread had freed for that thread, although the site counted them as free for any.

**The fix.** A request's room now ends where the machine's memory does, less 64 MiB for the small requests that are not checked. A table is read as far as its room goes, and its ids count against that. What does not fit gets 503,
which says to send it in smaller parts. A site that starts under a limit on addresses has one heap for all its threads. Control groups of version 1 are read too.

**The tests.** `a_request_that_is_alone_is_given_no_more_than_there_is` and `a_table_is_given_as_much_room_as_there_is_memory_for` in `crates/api`, and `long_ids_count_against_the_limit_on_rows` in `crates/records`.
The nine clients then ran for a minute each against 150, 300, 500 and 900 MiB to spare, and the site lived. Only those runs check the one heap. No run was made under a control group's limit.

**What failed.** Bounding the room alone was not enough: the site still aborted after 16 seconds with 500 MiB. With one heap as well, it still aborted with 300 MiB, until the unchecked promises and the ids were bounded too.

**The cost.** A request is judged by the most that it might use: 12 bytes for each byte of its body, and 768 for each row. So a site with 500 MiB to spare refuses a table of over about 600,000 rows, though it might have fitted.
Under a limit on addresses, threads take turns at the allocator. Set such a limit before the site starts, since its threads keep the heaps that they have.
